# slow-clock-at-init-delays-expiry: One clock that is behind during `init --retention` delayed expiry

**Found by** an independent model-run test of the retention fixes.

**Symptom.** `init --retention 1h` reached a node whose clock was 30 days behind. After its correction, the cutoff stayed 30 days late, and caught
up at the limited rate. Nothing is lost. Setting the period again moves the cutoff at once.

**Cause.** `init` took the time of its settings from one node, and that time bounds the cutoff's first jump.

**Fix.** The acceptors of `init` return their clocks, and the settings take the upper median of the quorum's hosts. The quorum may be two hosts, and then a
fast clock wins, as one on the node of `init` always could. That deletes nothing: the cutoff uses the earlier of two clocks, and the bound is lowered once two agree.
Letting the first cutoff jump without a bound was rejected, since two fast clocks could then delete records.

**Tests.** `SettingChangeTest.OneSlowClockDuringInitDelaysNoExpiry` and `OneFastClockDuringInitExpiresNoRecord`.
