# concurrent-streams-fail-on-slow-link: many streams of one client time out together on a slow link (narrowed)

**Found by:** an independent model-run test of the client's documented promises.

**Symptom:** Of 30 simultaneous streams on 3 Mbit/s, 26 to 29 ended as `unavailable`. With three at a time, none of 60 failed.

**Cause:** The request for a stream's next records is exempt from the [transfer window](slow-link-streams-fail.md), and was at least 64 KiB. For 30 streams that is 5.2 s of this link, and the timeout is 5 s.

**Fix:** Once the window cannot hold 64 KiB for each stream, such a request gets an equal share, from 2 KiB. It states that as a limit of records, since a node cuts a reply exactly only for a limit, as 0.7.0 does too.
The shares stay large if the nodes cause the delay, because smaller requests would deepen their overload. Retries count only while replies are slow, so the streams of an unreachable range do not shrink the others' requests.
On a simulated link of 2 Mbit/s, 30 and 60 streams succeed. Of 100, 11 fail, and of 200, 89.

**Why it stays open:** The first requests all wait on one connection. Hedges move some streams to other nodes, whose connections then take most of the link. Beyond that, any link has a number of streams for which it cannot carry a record within the timeout.
Not counting a stream's wait for the link would end the failures, but a stream of an unreachable range could then outlast its timeout, which guarantee 24 excludes. That was not built.

**Cost:** Over four streams that start together on a new client need one more round trip.

**Test:** `ConcurrentStreamsTest.ThirtySucceedOnASlowLink`. `HundredsSucceedOnASlowLink` is the expected failure.
