# saturated-nodes-exchange-leaderships: equally saturated nodes transfer leaderships

**Found by** model-run benchmarks of 0.7.0, as a [part of its lower saturated insert rate](../results-of-0.7.0.md#saturated-nodes).

**Symptom.** Three nodes under a closed loop transferred leaderships in 9 of 12 runs, against none of nine in 0.6.0. Once a node then led nothing for the rest of the run.

**Cause.** `HasLostCapacity` took any saturated node whose load had not risen for a slowed machine. A closed loop keeps the load constant, and its busiest node crosses the threshold of saturation by chance.
The successor also needed only less counted load, which a node that is just as saturated has if it completes fewer requests.

**Fix.** In a busy cluster, a node has lost capacity only if its busy fraction per unit of load has doubled. A busy follower takes a leadership from a congested node only if it is clearly less busy, as for ranges.

**Tried.** With a factor of 1.4 instead of 2, one of three runs on real processes still made such a transfer.

**Cost.** In such a cluster, a leader that slows down by less than half keeps its groups until it has been congested for 4 s.

**Tests.** `SaturatedLeaderTest.ClosedLoopThatKeptTheLeaderBusyKeepsTheLeadership` and `EquallyBusyFollowersTakeNoLeadership`.
