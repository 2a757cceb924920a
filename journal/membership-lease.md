# The membership lease

**Problem.** A forced recovery overrules a majority of a group. If the two dead members only were cut off, they went on acknowledging writes
([k2](bugs/k2-dead-nodes-keep-acknowledging.md)), and eight dead nodes with adjacent ids confirmed each other's restart ([k1](bugs/k1-dead-nodes-revive-group.md)).
Inside the group nothing can tell such a pair from one whose third member has failed, so the evidence must come from other hosts, and must expire.

## Options

| A renewal needs | Result |
|---|---|
| One host outside the group | A third dead node is such a host |
| A majority of all hosts | Safe for any minority, but 600 hosts need 180,000 calls a round. As a fallback it would open 120,000 connections during a zone's failover (both computed) |
| Half of the hosts | Two equal zones would survive the loss of one, but a dead pair among four hosts would keep its lease |
| A majority of a fixed sample of 15 | The rule of restart confirmation, which eight adjacent dead nodes defeat, and eight adjacent failures would stop |
| **Any 14 other hosts, or a majority if that is fewer** | Chosen. 2.8 calls per node and second at any size, and every running host can replace a silent one |

The recovery asks every node for the age of its last grant to a dead node, instead of always waiting 33 s. Nodes that were lost more than 33 s before the command thus cost no wait.
Each report also has a digest of the dead nodes, since a host that has missed the removal would grant again after its report.

Renewals have their own message type, not `kCheckRemoval`. The polls of a restart would otherwise count as grants, and a node of 0.6.0 would answer without recording one.

## Measurements

The [fleet model](../docs/internals/benchmarking.md#the-fleet-model) with `--tls`, one seed each, with and without `--no-membership-lease`. The share counts frames of type 86 among all frames.

| Run | Failed requests, with and without | Refused for a lease | Share of frames | Accepted connections |
|---|---|---|---|---|
| 600 servers lose a zone for 40 s, at 15,000 inserts/s | 0 of 633,441; 1 of 632,637 | 0 | 2.4% | 138,079; 123,323 |
| 40 servers with `--slowdown 4`, overloaded for 36 s | 15.2%; 18.7% | 0 | 0.5% | 5,825; 5,220 |
| 600 servers with `--slowdown 4`, overloaded for 36 s, with CPU queues of up to 37 s | 88%; not run | 0 | 1.2% | 214,966; not run |

    rpstore_fleet_model cold-start --servers 600 --tls --writers 600 --preload 200000 --scan-rate 50 --ramp-up 3 --warmup 6 \
      --insert-rate 15000 --duration 48 --fault power-loss --fault-target zone --fault-time 8 --fault-duration 60 --messages --probes
    rpstore_fleet_model overload-small --servers 40 --tls --slowdown 4 --insert-rate 4000 --scan-rate 50 --surge-factor 10 \
      --surge-time 6 --surge-duration 36 --warmup 5 --duration 48 --messages --probes
    rpstore_fleet_model cold-start --servers 600 --tls --writers 600 --preload 200000 --scan-rate 50 --ramp-up 3 --warmup 6 --slowdown 4 \
      --insert-rate 3000 --surge-factor 8 --surge-time 6 --surge-duration 36 --duration 42 --messages --probes

No lease expired in any of them. The third takes 28 CPU-minutes, and ends soon after its worst queue has exceeded the lease's duration, so a longer overload would probably expire that node's lease.
Its requests have timed out long before.

The first takes 7 CPU-minutes at a twentieth of the [main job's](main-job.md) insert rate. The lease's traffic does not depend on the load, so its share is lower at the full rate. In a nearly idle cluster
it is higher: 9.6% of the frames at 3,000 inserts/s, in the first 3 s of a cold start. The differences in failed requests are between two schedules, and no gain.
The condition for turning the lease on by default was no failed request and under 5% more packets in these two faults.

`spec/membership_lease.pml` passes in 1.5 million states, and each of its 12 mutants fails.

## What the first design missed

- **The counted hosts must be saved.** The saved view also has the hosts that joined a minority, and those that were dropped after gradual losses. From it, a restart would give the first a majority,
  and take the majority from the survivors of the second.
- **`up` cannot add a host,** because every saved node seems up for a few seconds after a start. A host counts once a route names it.
- **Hosts that join the dead side get leases from each other.** They would take over the dead pair's replicas and leaderships, and serve. So a node without a lease moves no replica and no range.
  That [left the pair's last 30 s](bugs/joined-hosts-outlive-dead-nodes.md), so a move also needs a renewal that followed the target's joining.
- **Drained hosts are switched off together,** before any renewal can drop them. They stop counting at once, like removed ones.
- **Two members without a lease would pass the leadership back and forth,** under the operator's commands. The load samples therefore say who has none, and the balancer avoids those members too.
- **A new cluster had no lease for its first 5 s, and then 30 s that no host had granted.** The tests on real processes showed it: their recoveries did not wait. The fourth host now counts within a second, with 5 s for the first renewal.
- **A replaced disk is a second host id at one address.** In a simulator seed, three machines counted four hosts during a rebuild, and stopped when the rebuilt one failed again. Such ids now count once.
- **Unequal zones.** With hosts in zones of 2, 1 and 1, every group survives the first zone, but two of four hosts get no lease. No rule can avoid that, since they look like the dead pair.
  `status` warns of such a zone, and `safe-to-stop` refuses it.

## The option

`--no-membership-lease` is a node option because a cluster setting would need the missing majority. A recovery may assume nothing about such a node. Gossiping the option would not help: it is typically added at a restart
behind the partition. The node keeps granting, so the others' leases stay valid, and `status` warns while only some nodes have it.

## Limits

The first 30 s after a finalization need no grant, and start at the node's next step, within a second. No grantor reports them, so the precondition excludes nodes that are cut off or paused before that step.
A node reports 33 s after every restart, so while any node is dead, restarts in quick succession postpone a confirmation. A grantor whose disk is rolled back forgets the removal, and counts as one more dead host until gossip reaches it.
Most seeds of the simulator last under a minute and have no minority that outlives its lease; the named scenarios cover the expiry.
