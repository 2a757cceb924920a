# local-stop-counts-logs: `local stop` left nodes running if a log file had been deleted

**Found by** a model-run reading of the code, and then reproduced.

**Symptom.** Without `node1.log` it stopped one node of four, and exited with 0. `local start` then kept the wrong count too.

**Cause.** The nodes were counted by their consecutive log files.

**Fix.** The count is given by the highest node that has a directory, a log or a process id file.

**Test.** `test_nodes_are_found_after_their_logs_are_deleted`.
