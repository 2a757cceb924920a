# three-nodes-scan-serially: On three nodes, a new client's scan of thousands of buckets timed out

**Found by** an independent model-run test of large clusters of small buckets.

**Symptom.** With `placement scatter`, 24 MB in 8,200 buckets took 11 to 15 s and 7,400 requests, and `Scan` failed as `unavailable`. Six nodes took 0.6 s.

**Cause.** The first node holds every group, so it refuses nothing and answers until its reply is full. The client queued the rest as a stripe of one large result.
Each piece that the image then cut off remained a stripe: a request of its own, at most two per replica.

**Fix.** When a stripe is cut at the end of its owner's range, the rest is an ordinary segment, and joins the other ranges of its node in one request.
Sending the index pages' bounds was not tried: the client already knew these owners.

**Cost.** A later owner's large range first takes one request that returns its cut keys, as it does for a client with an image.

**Test.** `AlternatingOwnersTest`: 6 requests instead of 700. The scan above now takes 0.7 s and 72 requests.
