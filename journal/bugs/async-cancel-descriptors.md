# async-cancel-descriptors: each cancelled asyncio call keeps a file descriptor until its timeout

**Found by:** an independent model-run test of the C++ and Python clients.

**Symptom:** A poller that cancelled one call at a time during an outage ran out of descriptors after 1,003 calls.

**Cause:** A loop without awaited calls drops its `CallQueue`, and the next call creates another eventfd. The cancelled call's callback owns
the old queue.

**Fix:** A call's callback holds only a weak reference to the queue, so the descriptor closes with the last awaited call.

**Test:** `test_cancelled_calls_keep_no_descriptors`.
