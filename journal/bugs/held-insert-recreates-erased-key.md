# held-insert-recreates-erased-key: An insert that a handoff had held recreated an erased key

**Found by** a model-run test of the fix of `expired-write-lands-after-pause`.

**Symptom.** With slow links and a timeout under 0.4 s, a key existed again after its erasure, although its insert had returned earlier.

**Cause.** The leader looked for a recent erasure only when it admitted an insert without a deadline. A held one was proposed again after the handoff's decision, behind a later erasure.

**Fix.** It looks again before it proposes a held insert, and refuses it like one that was held for too long. The client repeats it with a deadline.

**Tests.** `WriteDeadlineTest.LateInsertThatAHandoffHoldsRecreatesNoErasedKey`.
