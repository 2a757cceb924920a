# thread-limit-abort: a large scan aborts the application if a decode thread cannot start

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** At its thread limit, a Python process got SIGABRT from an uncaught `std::system_error` during a scan of 50,000 records.

**Cause:** `WorkerPool::Submit` starts threads on demand, on the I/O thread, and catches nothing.

**Open.** Intended fix: queue the job if the pool has a thread and otherwise run it inline, and return `unavailable` from `IoThread::Start`.

**Test:** `test_large_scan_does_not_abort_if_no_thread_can_start` is the expected failure.
