# deleted-lock-corrupts-wal: after `lock` was deleted, a second process overwrote the live log

**Found by:** an independent model-run test of losses suspected in a design review.

**Symptom:** The second process exited with `Address already in use`. After the next restart of all nodes, 10,315 of 22,380 acknowledged records were
gone.

**Cause:** The lock was on a file that anyone can delete. The second process recovered the directory, and wrote its first batch over an acknowledged
one.

**Fix:** The process also locks the directory itself. The port is still bound after recovery: a bound port that nobody serves would hide the restart
from peers and clients.

**Test:** `test_second_process_is_refused_after_the_lock_file_is_deleted`.
