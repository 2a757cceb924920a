# thread-limit-abort: a large scan aborts the application if a decode thread cannot start

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** At its thread limit, a Python process got SIGABRT from an uncaught `std::system_error` during a scan of 50,000 records.

**Cause:** `WorkerPool::Submit` starts threads on demand, on the I/O thread, and catches nothing.

**Fix:** A worker pool that cannot start a thread uses those it has, or runs the job inline if it has none. `IoThread::Start` returns
`unavailable`.

**Test:** `test_large_scan_does_not_abort_if_no_thread_can_start`.
