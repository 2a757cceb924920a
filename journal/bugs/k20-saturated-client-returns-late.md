# k20-saturated-client-returns-late: calls return over 100 ms after their timeout if the I/O thread or asyncio loop is saturated

**Found by:** the tests of a client's overload. The guarantee then got an exception, and the tests lost their bound.

**Symptom:** At hundreds of thousands of calls a second, or with stopped nodes, a call returns up to 1.1 s late. A burst of 1,000 large asyncio scans returns up to 0.5 s late.

**Cause:** Every result, also a refusal, is delivered by one thread. Up to 262,144 calls can expire together, and each costs microseconds. An asyncio loop converts
a large result before it resumes the next caller.

**Open.** [batch-admission](../batch-admission.md) has the partial fixes and the attempts that failed. No rule of the client bounds the delay for every load: callbacks
run on that thread, callers can submit faster than it can refuse, and the thread may get no CPU. A complete fix has to block or refuse on the caller's thread, which
changes the contract of the `Async` methods.

A thread that lacks CPU time now [bounds its iterations](../congested-clients.md) to about 200 ms, which is still above the bound.

**Failed attempt:** An `Async` write blocked while 16,384 refusals awaited their callbacks, for at most a fifth of `timeout`, since a callback may wait for the caller's lock.
With a timeout of 2 s and 320,000 inserts/s, the longest call fell from 2.3 to 1.9 s if the I/O thread had a quarter of a core, and from 9.6 to 3.9 s with a ninth (one run each).
That still misses the bound, and would stall event loops that call the client, so it was dropped. With two thirds of a core and running nodes, no call took over 1.3 s.

**Memory:** The test once reported a peak of 491 MiB. Fourteen runs with a starved thread or paused nodes stayed below 170 MiB. The benchmark read `ru_maxrss`, which survives `exec`
and so included the peak of the test runner: an empty child of a process that had used 480 MiB reports 493. It now reads `VmHWM`.

**Test:** `test_saturated_io_thread_is_bounded_in_memory_and_reports_every_outcome` and `test_asyncio_burst_of_large_scans_is_bounded_in_memory_and_time` end
with the bound of 100 ms as an expected failure.
