# One count of hosts, and nodes that no lease stops

**Problem.** The lease, restart confirmation, `config set`, the observers and `status` each chose their own hosts. In a cluster with a history they disagreed, and
[stopped](bugs/restart-recounts-lost-hosts.md) [clusters](bugs/replaced-machines-outvote-cluster.md) that had followed the manual. The precondition of a forced recovery was stated in yet another count, and
[was wrong](bugs/drained-host-lets-dead-nodes-serve.md). No command checked it.

## Who counts

`src/lease/lease_hosts.cc` has the rules. The other users leave out the hosts that it *excludes*: those that the lease does not count, that no route names, and that are suspected or drained.
Only a renewal or an operator makes the lease drop a host, so a minority gains no majority by this.

| A round adds a host if | Result |
|---|---|
| A route names it | The rule of 0.7.0. A restarted replica's route can be a minute old |
| A leader has confirmed that route in this run | Not built. Gossip has the members and the leader in separate entries, and a replica learns of a leader before it learns of the commit |
| It has answered in this run | Not built. That needs a call to every new host, from every node |
| **A route names it, and it is active and not suspected** | Chosen. A node has saved its suspicion of any host that it has shed |

`spec/counted_hosts.pml` passes in 0.24 million states, and its three mutants fail.

## Whether a lease stops the dead nodes

The dead nodes cannot be asked, and the survivors' own sets are no evidence: the cluster may have grown, or a drain may have been cancelled, since the dead ones last heard of it.
So each node adds to its gossip entry how many grants it needs and, below 28 hosts, from whom. It leaves out draining hosts, and publishes nothing while its lease has time that no host has granted.
`node remove --dead --accept-data-loss` refuses if the hosts that do not answer could renew the lease of a dead one, unless it gets `--powered-off`. The check runs on the node, so it binds programs too.

In exactly those cases the dead nodes may also have moved replicas to a host that no survivor knows. So the command line then needs `--remaining-nodes`, and the node compares it with its view.
Asking for it in every recovery would add nothing, since a move needs a renewal after the target has joined.

A node without evidence counts as unstoppable: one of 0.7.0, or one with `--no-membership-lease`. From 28 hosts on, every host that was ever declared dead counts as a possible grantor,
so a large, old cluster always needs the option.

**Cost.** Scripts that recover from a dead majority, such as two of three, need two more options. A node's gossip entry grows by up to 220 bytes, and changes when its set does.
