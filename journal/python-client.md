# The Python client: exit and asyncio

## Aborts at exit

A program that ended while a daemon thread was in a call died with SIGABRT. Python 3.11 ends such a thread
with `pthread_exit` when it asks for the GIL. That unwinds the stack, and the request came from the
`noexcept` destructor of pybind11's `gil_scoped_release`.

Four daemon threads scanned or got in a loop, over TLS, and the main thread returned after 0.2 s:

| Version | Clean exits of 60 |
|---|---|
| `gil_scoped_release` | 13 (46 SIGABRT, 1 SIGSEGV) |
| Catch the forced unwinding, and let the thread sleep | 60 |
| The same, and suspend the I/O threads in a `Py_AtExit` handler | 60 |

The second is in use. Letting the unwinding continue would release Python objects without the GIL, and
waiting for the calls would delay the exit by up to their timeout; neither was built.

**A wrong guess.** The third was meant to keep the I/O threads out of OpenSSL after its exit handler. With
a further 50 ms of sleep at the end of `exit`, both versions still exited cleanly 20 times of 20, so it was
removed.

## asyncio

Running the blocking calls in an executor would need no native code, but 32 calls to an unavailable range
would then block all others. Calling `call_soon_threadsafe` from the I/O thread would make that thread wait
for the GIL, and expose it to the problem above. So the I/O thread appends each outcome to a queue and
signals an `eventfd`, and the event loop converts the outcomes.

Three nodes with TLS, on a machine that was also compiling; medians of 41 scans, in two runs:

| | `Client` | `AsyncClient` |
|---|---|---|
| 10 records | 0.38, 0.45 ms | 0.52, 0.46 ms |
| 50,000 records of 200 bytes | 29, 28 ms | 28, 26 ms |
| 10,000 single inserts, gathered | | 0.23, 0.21 s |

## Exceptions outside `rpstore.Error`

An argument of a wrong type raises `TypeError` or `AttributeError`, as it did in 0.5.0, whose manual said otherwise. That is a programming error, which `except rpstore.Error` should not hide.
A `str` with a lone surrogate is data, for example from `os.fsdecode`, so it now raises `InvalidArgumentError`. pybind11 reports both as `TypeError`, and the client inspects the arguments only after that error.
