# slow-clock-at-init-delays-expiry: One clock that is behind during `init --retention` delays expiry (open)

**Found by** an independent model-run test of the retention fixes.

**Symptom.** `init --retention 1h` reached a node whose clock was 30 days behind. After its correction, the cutoff stayed 30 days late, and caught
up at the limited rate. Nothing is lost. Setting the period again moves the cutoff at once.

**Cause.** `init` takes the time of its settings from one node, and that time bounds the cutoff's first jump.

**Open.** The nodes exchange no clocks during `init`. Letting the first cutoff jump without that bound was rejected, since two fast clocks could then
delete records. The intended fix is to collect the median time in the ballot of `init`.

**Test.** `SettingChangeTest.CutoffLagsIfTheClockOfInitWasBehind` is the expected failure.
