# follower-waits-interval-after-failure: `changes --follow` waited its whole interval after a failed window (fixed)

**Found by:** a model's reading of 0.7.0.

**Symptom:** With `--interval 24h`, one unavailable moment delayed the window by a day.

**Cause:** The loop slept until the next interval after its retry delay too.

**Fix:** It sleeps only after a window that has succeeded and was not resumed, since a resumed one may lack recent writes.

**Test:** `test_follower_retries_a_failed_window_before_its_interval`.
