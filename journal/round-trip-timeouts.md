# Timeouts that follow the round trip

**Problem.** Timers of 50 to 250 ms in four layers each answered a late reply with further requests. On idle nodes with a round trip of 200 ms, [a miss cost 32 forwards](bugs/slow-nodes-multiply-lookups.md).
Saturated nodes have such round trips, so they made more work for themselves. All figures are model-run.

**Rule.** The messages that a request causes do not grow when the nodes are slow but alive.

## Design

| Part | Decision |
|---|---|
| Estimate | Each transport keeps the median of five samples, at most one per 20 ms, so the replies of a node that resumes count once. It expires 10 s after the last reply |
| Samples | Calls that are answered at once (ping, term check, gossip, page fetch), and reads less their time at the node. A client's other replies are upper bounds. Writes have an estimate of their own, or a slow disk would delay the hedges of reads |
| Timers | Each keeps its old value as a minimum, so a fast cluster fails over as before. The forwarder's, and those of shared and bulk look-ups, are computed anew when they end |
| Late replies | A read goes to further page holders while the earlier calls stay open. A late poll clears the suspicion of its node |
| Substitute | Only if every holder refuses, or ignores a ping for four times as long as another node took for one. A client's list of slow nodes no longer suffices |
| Expiry | `waited_ms` carries the age of every request. No hop forwards or executes an expired one |
| Polls | A client polls no leader or relay that keeps completing its other writes. The servers had skipped 96% of those polls anyway |

## Messages by round trip

`SlowClusterTest` counts the requests between machines for eight kinds of call, at 1, 200 and 800 ms. New, warm and stale clients stay within 1.2 times in total.

**What remains.** A client that was idle while the cluster became slow cannot tell that from a failure before its first replies. Its first three calls cost up to about five times the messages, and no broadcast.
Waiting longer would slow every failover. A new client without TLS likewise pings three further seeds every 250 ms until one answers.

## A zone's crash with saturated survivors

    rpstore_fleet_model cold-start --tls --servers 39 --insert-rate 19500 --scan-rate 60 --dispatchers 8 --preload 300000 --set bucket-capacity 768KiB \
        --routes 4500 --writers 650 --duration 22 --slowdown 2.6 --suspension-rate 1 --long-suspension-rate 0.03 --ramp-up 6 --warmup 12 \
        --fault crash --fault-target zone --fault-time 12 --messages --probes

The median survivor is 80 to 93% busy. Each row includes the one above, and covers the 10 s after the crash, with about 190,000 inserts.

| | Failed inserts, seeds 1 to 6 | Look-up frames of seeds 1 and 2: clients | Between servers | Broadcasts |
|---|---|---|---|---|
| Before | 13,008; 628; 21,435; 16,778; 5,956; 9,096 | 92,321; 37,654 | 32,191; 13,981 | 200; 102 |
| Timers, late replies, substitutes, expiry | 1,317; 40; 5,233; 5,755; 538; 3,757 | 39,605; 29,700 | 5,300; 4,081 | 5; 0 |
| **No poll of a progressing recipient** | 2,924; 0; 4,736; 3,775; 1,438; 2,871 | 29,649; 21,402 | 5,851; 4,391 | 4; 2 |
| Rejected: later changes of relays, owner checks and second polls | 7,031; 0; 8,578; 6,045; 360; 5,930 | 32,017; 16,686 | 6,915; 4,297 | 2; 2 |
| The third row on a later build, with the index summaries and other changes | 24; 21; 3,843; 7,257; 556; 1,031 | 18,939; 23,599 | 4,101; 4,958 | 2; 0 |

The third row saves a quarter of the clients' look-ups, and its failures are within the noise. The fourth sends still fewer on most seeds but fails more, probably because it keeps clients on saturated relays.
The remaining failures are mostly refusals for leaders that are 99% busy, while the median server has 15% to spare.

## Failover

`cold-start-small --writers 300 --insert-rate 3000 --slowdown 1 --routes 1000 --preload 150000 --warmup 3 --duration 9 --fault-time 3 --fault-target zone`, seeds 1 to 3. No request failed. Times are in ms, and the later build has other changes too.

| | Insert p99 | Slowest insert | Slowest small scan |
|---|---|---|---|
| Pause, before | 346; 319; 326 | 1,093; 781; 862 | 94; 146; 976 |
| Pause, after | 326; 326; 332 | 704; 650; 679 | 21; 62; **1,278** |
| Crash, before | 94; 95; 94 | 162; 133; 160 | 11; 63; 101 |
| Crash, after | 92; 88; 99 | 151; 128; 167 | 102; 39; 115 |

## What failed

- **A prototype held a missed write for half of its timeout,** and sampled forwarded replies. It slowed a zone's failover by 0.3 s.
- **The time to connect as a sample.** A connection that took 30 ms raised a writer's poll delay from 50 to 132 ms, and `HotRouteTest.ZoneOfAFollowerLosesPower` failed. It now counts only as the first sample or above 125 ms, and polls ignore round trips under 60 ms.
- **Polls over 190 ms as samples.** Silent delegates cause those in every zone failure. The limit is now 500 ms.
- That test still failed on 4 of 18 seeds, against 1 with the estimates disabled. A trace showed leaders assigning relays that had just lost power. A client now keeps its relay until the assigned one is connected. A trial that postponed every change of relay passed 10 of 10 seeds, the five failing ones among them.
- **A seed passed for the leader,** since neither has a known id. A new client's miss then got the time of a direct write, and 300 inserts caused 115 polls and 1.3 times the forwards. In the simulator, the slow connections had hidden that.
- **Samples that expire one by one.** At 800 ms a client has too few, and its estimate fell to zero between calls.
- **The first reply in each 20 ms as the sample.** One late reply in eight raised the median, and hedges stopped. A prompt reply now replaces it.

The replacement of samples exposed an old fault: the hedge of a hedge was refunded although the original request had won.
