# blocked-log-stops-cluster: A stalled reader of standard error froze the nodes

**Found by** a model-run test of 0.6.0.

**Symptom.** With the logs of all three nodes in pipes that nobody read, all requests failed from about the 885th erasure on. Each erasure writes an audit line.

**Cause.** The event loop wrote its log lines itself, and a full pipe blocks.

**Fix.** A thread of its own writes them, from a queue of 4 MiB. Beyond that, lines are dropped until the queue is empty, and a warning then gives their number. Audit lines are dropped too:
refusing erasures for a log's sake would be a smaller form of the same outage. spdlog's asynchronous logger was not used, because its flush does not wait, and a node exits directly after a critical line.
`O_NONBLOCK` would also change the pipe for every other process that shares it.

A failed `RP_CHECK` prints directly, so its thread blocked before `abort`, and the other event loops of the process kept running. An alarm now ends the process after 2 s.
A node or gateway that failed to start waited to print its error, so its supervisor never restarted it. It now exits after 2 s, with the error's exit status, since systemd must not restart after status 2.

**Tests.** `test_nodes_serve_and_stop_while_their_log_pipe_is_full`, `test_failed_start_exits_while_the_log_pipe_is_full`, `QueuedLogSinkTest`, `FailedCheckDeathTest`.
