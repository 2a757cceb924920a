# hot-route-spreads-late: a route that becomes hot suddenly, or on a slow machine, fails inserts for seconds (open)

**Found by** model-run benchmarks [on the fleet](../cold-start.md), and [in its model](../placement-at-rest.md#what-failed).

**Symptom.** `rpstore_fleet_model busiest-route-small --duration 12 --warmup 0` fails inserts in 11 of seeds 1 to 24, 65,151 in all. An earlier build of 0.8.0 failed 4,027, in 6 seeds.
That difference was chance: on seeds 101 to 148, the earlier build failed 121,171 inserts in 17 seeds, and 2767d152 failed 90,767 in 15.
On [408 servers](../fleet-of-0.8.0.md#what-stands-in-the-way), the busiest route had 58% of a cold start's failures.

**Cause,** from the logs of the two worst seeds. Each step of a handoff waits in the saturated leader's queue, so the first move of a tail completed 2 to 9 s after the congestion began.
The leader also counts only the writes that it completes. It therefore moved whole tails instead of spreading them, and saturated their targets too.

**Tried.** The [rules for slow leaders](slow-replicas-saturate-group.md) changed little: seeds 1 to 12 failed 2,701 inserts with them and 2,480 without. Lower thresholds for a spread [failed earlier](../placement-at-rest.md#what-failed), and had [no clear gain](../busy-relays.md#options) with a longer lead of the cut.

**Test.** `HotRouteTest.AllClientsStartAtOnceOnASlowLeader` is the expected failure.
