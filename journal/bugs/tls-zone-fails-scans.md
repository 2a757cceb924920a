# tls-zone-fails-scans: Two nodes of one zone with a wrong authority failed large scans

**Found by** an independent model-run test of the fix for `one-node-tls-fails-scans`.

**Symptom.** A quarter of new clients' large scans ended as `permission_denied`, although every group had two working replicas.

**Cause.** The client took rejections by any two hosts as proof that its own certificate was at fault.

**Fix.** That now takes most members of one group, which one zone does not hold, or every contact.

**Test.** `ClientContextTest.RejectedHandshakesAreFinalOnlyForMostOfAGroup`.
