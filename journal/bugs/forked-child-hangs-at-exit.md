# forked-child-hangs-at-exit: a forked C++ child hung in the destructor of an inherited client

**Found by:** a model-run reading of the code; a unit test confirmed it.

**Cause:** The destructor waits for the I/O thread, which the child does not have. Only the Python package checked for that.

**Fix:** In a child, the destructors of a client and of an I/O thread do nothing, and `Client::Open` refuses an inherited I/O thread.

**Test:** `ThreadedClientTest.ForkedChildCanDestroyAnInheritedClient`.
