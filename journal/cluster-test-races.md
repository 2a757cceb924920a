# Races in the tests on real processes

## Problem

`test_lost_disk_during_a_reboot_waits_for_the_operator_and_loses_nothing` failed once in CI: a scan succeeded although
the test had wiped one replica's disk and rebooted a second. That is either a read without a verified quorum, which would
break the first guarantee, or a fault that missed its target.

## Diagnosis

We ran the set-up 160 times, 14 at once on six cores, and located the route again after each scan. The scan succeeded
twice. Both times the route had a higher epoch and another group than 50 ms earlier, and that group had two untouched
members. The preload is a burst of writes, so balancing splits and spreads the bucket up to a second later. In about one
run of twelve that fell before the faults, and in these two between the look-up and the faults. The product was right.

| Option | Verdict |
|---|---|
| Wait until no bucket has moved for some seconds | Narrows the window. Membership balancing starts after 10 s and opens another |
| Preload too little to trigger balancing | Changes the workload |
| Accept the scan if the route has moved | The test would sometimes assert nothing |
| Start three nodes, and add the spare after the faults | Chosen. Every group then has the failed nodes, wherever the route is |

## A setting that had not spread yet

`test_scans_of_an_unavailable_range_do_not_block_a_healthy_one` timed out once in CI, in its set-up: no bucket left its first
group. It ran `config set placement scatter` and then imported 3 MB. On an idle machine both take 100 ms together, and gossip
pushes a change at most every 200 ms, so the leader can finish its splits under the old policy.

The first guess was that the scatterer drops a handoff whose target has no leader yet. 120 set-ups on a busy machine showed
nothing, because the import was too slow there. At a raised scheduling priority the race appeared:

| Policy set by | Set-ups | Fewest handoffs (normally 60 to 78) |
|---|---|---|
| `config set` | 50 | 15, 18, 33, 34, 35, 52; each within 120 ms of the command |
| `init --placement` | 50 | 60 |

No set-up had none, so the failure itself was not reproduced. The test now sets the policy at `init`; its workload and assertions are unchanged.

## A node that read a half-copied key

`test_authority_is_replaced[restarts]` failed once on a machine with a load average of 90. The last restarted node was still starting when the test
overwrote `tls.key`, read an empty file, and exited with the right error. The test now waits until the cluster is healthy before it replaces the next files.
