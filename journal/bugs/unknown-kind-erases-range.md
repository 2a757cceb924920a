# unknown-kind-erases-range: A mutation of kind 3 in a batch erased a range

**Found by** a model-run reading of the code, and then shown by its test.

**Symptom.** `Mutation::Kind{3}`, or `MutationKind(3)` in Python, erased everything from the key to the value.

**Cause.** The client uses that number internally for `EraseRange`, and did not validate a caller's kind.

**Fix.** A kind above `kErase` is `invalid_argument`, except in the batch that `EraseRange` builds.

**Test.** `ClientWriteTest.UnknownMutationKindErasesNoRange`.
