# slow-link-streams-fail: a large stream or a backup times out on links of a few Mbit/s

**Found by:** an independent model-run test of backups. It remains after the fix of [slow-link-reads-fail](bug-slow-link-reads-fail.md).

**Symptom:** With each node's link at 3 Mbit/s, a backup of 30 MB ends as `unavailable` after its first 40 records.

**Cause:** By reading only: a stream requests several replies of up to 768 KiB at once, whatever the link's rate. They share the link, so the one that it needs next
does not arrive within a timeout.

**Open.** No fix was tried. Intended fix: limit a stream's requested bytes to what the link has carried in a fraction of the timeout.

**Test:** `SlowLinkTest.StreamThatNeedsManyTimeoutsSucceeds` is the expected failure.
