# k24-detach-crash-untested: The fix of a crash in `pthread_detach` had no test

**Found by** an independent model-run reading of the commits.

**Symptom and cause.** A client crashed because glibc 2.36 reads a thread's descriptor after marking it detached, and the thread of a name look-up had exited by then.

**Fix.** 0.5.0 already keeps the thread alive with a lock. The test now replaces `pthread_detach`, and waits 200 ms in it for the thread's exit.

**Test.** `LookupThreadDoesNotExitBeforeItIsDetached`, which fails without the lock.
