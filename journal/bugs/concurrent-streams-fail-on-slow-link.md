# concurrent-streams-fail-on-slow-link: many streams of one client time out together on a slow link (open)

**Found by:** an independent model-run test of the client's documented promises.

**Symptom:** Of 30 simultaneous streams on 3 Mbit/s, 26 to 29 ended as `unavailable`. With three at a time, none of 60 failed.

**Cause:** The request for a stream's next records is exempt from the [transfer window](slow-link-streams-fail.md), and is at least 64 KiB. For 30 streams that is 5.2 s of this link, and the timeout is 5 s.

**Why it stays open:** Without the exemption, streams of an unreachable range could fill the window and block all others. Queued streams would also still spend their timeout, which
applies to each step. Requests below 64 KiB would raise the number of streams that a link carries, but each reply has a whole record, so a limit would remain. Neither was built.

**Test:** `SlowLinkTest.ManyConcurrentStreamsSucceed` is the expected failure.
