# lost-publication-hides-range: A range could not be found for up to 60 s after a lost publication

**Found by** a model-run review of the [limit on broadcasts](../unavailable-range-broadcasts.md).

**Symptom.** If connections failed while a range moved, the holders of its page kept the former owner. Once they had spent their broadcasts, requests for the range failed until the next periodic publication.

**Cause.** A publication is a one-way message, and nothing repeated a lost one for 30 to 60 s.

**Fix.** TCP loses a message only with its connection. If the connection to a holder fails within 10 s of a change, the owner publishes to that holder again, once a second until no further failure follows.
Repeating every publication with a backoff was rejected, since the new leaders after a zone's crash would send all their buckets several times.

**Cost.** Until gossip reports a failed holder, its recently changed pages are listed once a second. A holder that gets its copy through another one, which happens only with more than three holders, still relies on its fetch from the others.

**Test.** `AddressingTest.PublicationThatFailedConnectionsHaveLostIsRepeated`.
