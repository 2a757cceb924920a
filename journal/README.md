# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. An entry describes the
build of its time, and a later one may replace it. The [manual](../README.md#documentation) describes the current product.

## Goals and foundations

- [main-job](main-job.md): The workload, and the latency target that follows from it.
- [baseline](baseline.md): The first working version, and its distance to the roofline.
- [libraries](libraries.md): Which libraries are used, and the problems with them.
- [transport](transport.md): The transport and the event loop: cost per message, priorities, TLS handshakes.
- [threads](threads.md): Several event loops in one process.
- [allocator](allocator.md): The allocator, link options and the memory of idle nodes.
- [server-deletions](server-deletions.md): Why there is one wire version and no child process.

## Replication and recovery

- [groups](groups.md): Long-lived groups instead of a Raft group per bucket.
- [verified-quorum](verified-quorum.md): Raft with disks that may be rolled back or damaged.
- [read-barrier](read-barrier.md): Linearizable reads while a leader fails.
- [replication-rounds](replication-rounds.md): How a leader batches log entries and syncs.
- [failover](failover.md): What a write waits for when a leader fails.
- [zone-loss](zone-loss.md): The failed inserts after a zone was lost, which the fleet model does not reproduce.
- [one-failure](one-failure.md): Requests that failed although only one node had.
- [missing-files](missing-files.md): Data loss after a start with a missing or unreadable file, and the file inventory.
- [full-disks](full-disks.md): A full disk on a follower.
- [dead-nodes](dead-nodes.md): Removed nodes that restart, and rollbacks during their removal.
- [forced-recovery-ownership](forced-recovery-ownership.md): One owner per key after a forced recovery and `repair`.
- [orphaned-routes](orphaned-routes.md): Gossiped groups that have no replica left.

## Buckets

- [handoff](handoff.md): The transaction that moves buckets between groups.
- [hash-slots](hash-slots.md): Spreading one range over several groups.
- [deduplication](deduplication.md): At-most-once mutations across retries and handoffs.
- [retention](retention.md): Expiry without tombstones, under wrong clocks and changed settings.

## Storage

- [storage-engine](storage-engine.md): Why the engine is not RocksDB, and its design.
- [wal](wal.md): One write-ahead log for all of a node's groups.
- [block-layout](block-layout.md): The block format and its codec.
- [disk-space](disk-space.md): Bytes per record on disk, against the data's entropy.
- [memtable-batches](memtable-batches.md): Batched memtable inserts and the existence check.
- [deferred-sorting](deferred-sorting.md): Sorting records only when their order is needed.
- [background-work](background-work.md): Flushes and compaction on a one-core node.
- [large-node](large-node.md): 200 million records on a node with 4 GiB.

## Addressing and membership

- [rp-star-variants](rp-star-variants.md): Index pages, images or broadcasts.
- [index-pages](index-pages.md): Index pages as soft state.
- [addressing-at-600-processes](addressing-at-600-processes.md): Measurements of new and stale clients, hot tails, wide scans and the variants.
- [cold-clients](cold-clients.md): Bulk look-ups for thousands of new clients.
- [cold-start-hot-groups](cold-start-hot-groups.md): What saturated the hot groups in a cold start, and the gain of each relay rule.
- [gossip](gossip.md): Fixed neighbors, pushed changes and sampled load.
- [init](init.md): Creating exactly one cluster without a coordinator.
- [cluster-identity](cluster-identity.md): Binding clients and nodes to their cluster when addresses change.

## Placement and hot routes

- [placement](placement.md): The first design of placement.
- [node-load](node-load.md): Balancing nodes instead of groups, and dividing a new file.
- [home-node](home-node.md): Fewer connections in a cold start with TLS, and why relays' batches are small.
- [write-relays](write-relays.md): Relays that batch a hot group's small writes.
- [hot-route-recovery](hot-route-recovery.md): Why a hot route stayed overloaded after a cold start.
- [spread-policy](spread-policy.md): When to spread and gather a tail, and the relays that this needed.
- [relays-or-more-groups](relays-or-more-groups.md): Whether hash slots make relays unnecessary.
- [placement-one-balancer](placement-one-balancer.md): One decision for transfers, moves, spreads and gathers.
- [placement-under-saturation](placement-under-saturation.md): Busy targets, slow spreads, and the remedies tried.

## Writes and overload

- [insert-path](insert-path.md): The cost of an unbatched insert.
- [insert-cpu](insert-cpu.md): CPU time per insert, change by change.
- [whole-load-tail](whole-load-tail.md): What the slowest inserts wait for under the full load.
- [client-writes](client-writes.md): Retries and failover in the client, before flow control.
- [write-admission](write-admission.md): The first write admission, and the cost of applying an insert.
- [load-control](load-control.md): Pacing and credits on the server.
- [client-flow-control](client-flow-control.md): Queues per group, credits and the retry budget in the client.
- [write-rule-ablation](write-rule-ablation.md): What each write rule of the client gains, late replies, and a saturated I/O thread.
- [batch-admission](batch-admission.md): Why writes overran their timeouts, and how an I/O thread bounds and paces them.
- [bulk-loaders](bulk-loaders.md): 256 loaders on limited links, and which of their refusals are inevitable.
- [overload-cases](overload-cases.md): The loads that broke 0.4.0 on one machine, repeated, with the test of each.

## Scans

- [client-scans](client-scans.md): Completeness, decoding and hedging in the client.
- [scan-coverage](scan-coverage.md): Scans of ranges that are spread over hash slots.
- [read-budget](read-budget.md): A bound on the bytes that a client's reads have requested.
- [read-rule-ablation](read-rule-ablation.md): What each read rule of the client gains, and the wide scans of new clients.
- [scan-latency](scan-latency.md): One round trip for a small scan, and server CPU time per record.
- [scan-timeline](scan-timeline.md): The steps and wake-ups of one scan.
- [scan-breakdown](scan-breakdown.md): Reporting a scan's latency by phase.
- [large-scans](large-scans.md): The slowest scans of 50,000 records.
- [slow-machines](slow-machines.md): Why hedges did not hide one slow machine; the log exchange, its model and two stale reads.
- [scan-variants](scan-variants.md): Codecs and transfer strategies on separate machines.
- [wide-scans](wide-scans.md): Scans of hundreds of groups.
- [hot-tail-scans](hot-tail-scans.md): Scans that meet a split or a move.

## Interfaces and operator commands

- [import-export](import-export.md): Import, export, backup and restore.
- [misread-input](misread-input.md): CSV, times and bounds that gave a wrong result without an error.
- [memory-limit](memory-limit.md): Resident memory under combined load, and why a limit below 256 MiB is refused.
- [http-limits](http-limits.md): HTTP within a node's limits of memory and file descriptors.
- [queued-results](queued-results.md): Back-pressure from Python's event loop to the read budget.
- [python-client](python-client.md): Interpreter exit and asyncio.
- [operator-commands](operator-commands.md): `status` and `node remove` without a master.
- [spread-operator-commands](spread-operator-commands.md): `verify`, `repair` and `status` on spread ranges.

## Testing

- [simulator](simulator.md): The deterministic simulator, and the bugs that it found.
- [other-schedules](other-schedules.md): Scenario tests under other seeds.
- [history-checker](history-checker.md): Checking client histories against the guarantees.
- [audit](audit.md): The audit of real processes: its checker, runs and findings.
- [independent-review](independent-review.md): A model's review of relaxed tests and safety-critical code.
- [cluster-test-races](cluster-test-races.md): Races in the tests on real processes.

## Benchmarks

- [workload](workload.md): A load generator that checks every answer.
- [load-generator-cost](load-generator-cost.md): Generating the full load on 16 cores.
- [preload](preload.md): Loading a large cluster from one bucket.
- [peer-comparison](peer-comparison.md): The comparison with PostgreSQL, MongoDB and etcd.
- [scale-runs](scale-runs.md): 600 nodes on one machine.
- [one-machine-results](one-machine-results.md): Every one-machine figure of 0.4.0, and its comparison with 0.5.0.
- [fleet](fleet.md): What the first runs on separate machines showed.
- [fleet-early-results](fleet-early-results.md): Their tables, up to 0.4.0, with plots for [10](fleet-10.svg), [240](fleet-240.svg) and [600](fleet-600.svg) servers.
- [fleet-benchmark](fleet-benchmark.md): The unattended fleet benchmark, and its reference run.
- [fleet-measurements](fleet-measurements.md): What each change gained on the fleet.
- [fleet-model](fleet-model.md): Reproducing the fleet's overloads in the simulator.
