# read-overload-sustains-itself: An open-loop read overload outlasts the handoffs that relieve it

**Found by:** a simulation test of load transfers.

**Symptom:** Six nodes pay 1 ms per frame, and one client starts 330 small scans a second, at first all on one group. Once its ranges have moved, the nodes are about half busy.
On some schedules they stay saturated instead. In three such runs of 60 s, 60 to 75% of the scans failed, up to the last second. No answer was wrong.

**Cause:** Once some ranges have moved, the client avoids the saturated leader, probably because their quick replies lower its median latency. It reads from a follower, which is just as busy
and needs a barrier. Leader reads almost stop, and frames between replicas rise from about 500 to 2,000 a second.

**First fix:** A client stays with the leader while all replicas report saturation and the leader has answered in the last 250 ms. A leader that falls silent in such a group is therefore avoided up to that much later.

| Build, seeds 1 to 128 | Schedules with a failed scan | Failed scans of 422,400 |
|---|---|---|
| 0.6.0's placement and hedging | 13 | 11,655 |
| Before the fix, an earlier build | 26 | 9,225 |
| Before the fix | 19 | 4,178 |
| **After** | 7 | 3,302 |

The fix thus removes mostly the mild cases.

**Rejected:** On seeds 1 to 64, 16 schedules failed on the earlier build. With a term check to only one follower of a saturated group, 18 did. With load transfers that need no congestion, 5 did, but those make
[hundreds of needless moves](../placement-at-rest.md). Staying with the leader whenever both followers are saturated or suspected failed 4 of the first 24, against 1 for saturation alone.
The first 24 seeds also suggested that the older build never fails; it does from seed 32 on.

**Second fix:** The remaining load was the barriers, with one frame per request and voter. Requests to a voter whose answer is late now [share one frame per tick](../saturated-groups.md).
No schedule of the 128 then fails a scan. With only that change removed, 7 do. A node that completes no request also gossips its busy fraction now, if it receives many messages.

**Tests:** `ReadableLeaderTest.SlowLeaderOfASaturatedGroupIsReadWhileItAnswers` and `OpenLoopOverloadTest`.
