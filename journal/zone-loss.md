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

We took the last row for a second problem: without TCP resets, inserts kept failing for 8 s, although no server's queue exceeded 8 ms. We suspected the
client's 3 s suspicions, its single free look-up and its shared stall threshold.

## A fault after the cold start

That guess did not hold. At f73c0ca, with `cold-start-small --fault-target zone` and servers that are 40 to 45% busy before the fault:

| Further arguments | Fault | Seeds | Failed requests | Insert p99 of 14 s, ms | Slowest insert, ms |
|---|---|---|---|---|---|
| `--servers 48 --writers 300 --insert-rate 18000 --scan-rate 120 --dispatchers 4 --slowdown 1 --warmup 8 --duration 22 --fault-time 10` | `crash` | 1 | 0 | 83 | 470 |
| The same | `power-loss` | 1, 2, 3 | 0 | 289 | 2,566; 2,297; 2,567 |
| `--writers 2000 --insert-rate 6000 --warmup 16 --duration 30 --fault-time 18` | `power-loss` | 1 | 0 | 360 | 4,085 |

The first rows give each writer the design's 60 inserts/s. The earlier runs gave it 2.4, so its image was still filling when the zone failed.

A trace of all attempts in seed 1 shows where the p99 comes from: a client discovers each lost leader separately, after one stall threshold of 250 ms.
Only three client-group pairs resent a write that was over 1.1 s old. In the slowest, a live leader answered other clients and look-ups meanwhile, which suggests a range
frozen by an interrupted handoff; we did not confirm that.

The model thus does not reproduce the 2,720 failures of the real run, and no change was made.
