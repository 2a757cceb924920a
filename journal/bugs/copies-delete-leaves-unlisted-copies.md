# copies-delete-leaves-unlisted-copies: `copies delete --reason` exited with 0 and left every copy beyond 128

**Found by** an independent model-run test of 0.7.0.

**Cause.** The command selected from the nodes' reports, which were cut at 128 copies per event loop.

**Fix.** A report has up to 4,096 copies, those beyond 128 without their ranges. The command repeats while reports are cut, and exits with 3 if copies stay unexamined.

**Test.** `CutoffCopyTest.DeletionByReasonReachesEveryCopy`.
