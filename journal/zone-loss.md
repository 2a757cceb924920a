# Losing a zone

On 450 servers, killing a zone failed 2,720 inserts in the first 5 s. The cause is not isolated, and no change was made for it.

## The fleet model

One run each of f747fc0 with `--fault-target zone --fault-time 12` and a 5 s timeout. `cold-start-small` also had `--duration 20`.

| Scenario | Fault | Failed inserts in each of the 8 s after the fault | Insert p99 in the fourth second, ms |
|---|---|---|---|
| `busiest-route-small` | `crash` | 56, 5, 10, 0, 0, 0, 0, 0 | 1,619 |
| `busiest-route-small` | `power-loss` | 21, 0, 0, 0, 0, 0, 0, 0 | 2,223 |
| `cold-start-small` | `crash` | 83, 28, 7, 0, 0, 1, 0, 0 | 187 |
| `cold-start-small` | `power-loss` | 99, 84, 68, 34, 159, 142, 131, 69 | 3,175 |

The fault came too early: the cold start still failed 325 to 415 inserts in the second before it, so the first seconds mix two causes.
These runs therefore do not reproduce the fleet's failure, which followed a kill.

They do show a second problem. Without TCP resets, `any-route` inserts keep failing for at least 8 s. In that run 16 leaders changed in the first second,
as after a crash, and no server's queue exceeded 8 ms, so neither slow elections nor CPU queues explain it.

## Candidates, by reading only

- A client suspects a silent node for 3 s. Afterwards it can choose that node again as a relay or a contact, at the cost of another timeout.
- A client has one free resend per attempt timeout and one free look-up at a time, for all groups together. With a third of its leaders gone,
  the others draw on a retry budget that earns 0.1 per success.
- The stall threshold is shared by all groups and grows with `retry_after`, up to 2 s. An attempt waits for three thresholds, which can exceed the call's timeout.

Next: inject the fault after the cold start has ended, and record each failed write's attempts.
