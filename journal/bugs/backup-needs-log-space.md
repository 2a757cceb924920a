# backup-needs-log-space: `backup` failed on a cluster that could not write its log (fixed)

**Found by:** an independent model-run test of 0.7.0.

**Symptom:** With full disks and no earlier window, scans succeeded and every backup timed out.

**Cause:** A window needed a committed clock entry.

**Fix:** With [a full disk](follower-exhausts-log-on-full-disk.md), the leader waits only 300 ms for its entry. If the clock stays 0, a first window gets the time 1. Its cursor is valid: the next window finds it in the gap before the first clock entry, and rereads those buckets. A chain takes a full run instead.

**Rejected:** falling back to a scan after the window has failed, which would double the timeout of an unavailable cluster.

**Test:** `FirstWindowNeedsNoLogSpace`.
