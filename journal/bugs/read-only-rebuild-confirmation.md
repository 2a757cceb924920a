# read-only-rebuild-confirmation: A node ignored a `rebuild-inventory` that root had created (fixed)

**Found by:** a model-run test of the damage runbook under the package's systemd unit. 0.6.0 has the bug too.

**Symptom:** With a damaged `inventory`, the node asked for the empty file `rebuild-inventory`. After `touch` as root it failed at every restart with the same message. No data was lost.

**Cause:** The node tested for the file by opening it for writing, and took `EACCES` for its absence. The tests ran the node as the file's owner.

**Fix:** It opens the file read-only. Deleting it afterwards needs only the directory's permission.

**Test:** `test_rebuild_confirmation_need_not_be_writable`.
