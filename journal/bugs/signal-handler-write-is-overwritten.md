# signal-handler-write-is-overwritten: An interrupted Python write overwrote the signal handler's later write (fixed)

**Found by** a model-run test.

**Symptom.** A handler stored a final state during a batch with the same key, and the batch overwrote it in 15 of 18 rounds. No release had it: it came with [interruptible calls](python-call-ignores-sigint.md).

**Cause.** A write counted as interrupted only once a handler had raised.

**Fix.** It also counts while a handler runs, so the handler's write waits for it.

**Test.** `test_write_of_a_signal_handler_waits_for_the_interrupted_one`.
