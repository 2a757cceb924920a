# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. An entry describes the
build of its time, and a later one may replace it. The [manual](../README.md#documentation) describes the current product.

## Goals and foundations

- [main-job](main-job.md): The workload, and the latency target that follows from it.
- [baseline](baseline.md): The first working version, and its distance to the roofline.
- [libraries](libraries.md): Which libraries are used, and the problems with them.
- [transport](transport.md): The transport and the event loop: cost per message, priorities, TLS handshakes.
- [tls-connections](tls-connections.md): Thousands of TLS clients that start at once, and session resumption across nodes.
- [client-access](client-access.md): Certificate revocation, the role `insert-only`, and the busiest clients.
- [event-loop-count](event-loop-count.md): `--threads` on three large machines, and its default.
- [threads](threads.md): Several event loops in one process.
- [allocator](allocator.md): The allocator, link options and the memory of idle nodes.
- [idle-cost](idle-cost.md): The wake-ups of an idle node, and why its heartbeats stay.
- [container-limits](container-limits.md): The default memory limit and the load signal in a container.
- [rolling-upgrade](rolling-upgrade.md): Upgrading without a stop, the way back, and the cluster version.
- [second-cluster-version](second-cluster-version.md): Gating 0.8.0 without switching off the features of 0.7.0.
- [server-deletions](server-deletions.md): Why there is one wire version and no child process.

## Replication and recovery

- [groups](groups.md): Long-lived groups instead of a Raft group per bucket.
- [counted-hosts](counted-hosts.md): One count of hosts, and nodes that no lease stops.
- [verified-quorum](verified-quorum.md): Raft with disks that may be rolled back or damaged.
- [verification-records](verification-records.md): Keeping an original from voting after its copy has run.
- [read-barrier](read-barrier.md): Linearizable reads while a leader fails.
- [replication-rounds](replication-rounds.md): How a leader batches log entries and syncs.
- [failover](failover.md): What a write waits for when a leader fails.
- [zone-loss](zone-loss.md): The failed inserts after a zone was lost, which the fleet model does not reproduce.
- [one-failure](one-failure.md): Requests that failed although only one node had.
- [missing-files](missing-files.md): Data loss after a start with a missing or unreadable file, and the file inventory.
- [full-disks](full-disks.md): A full disk on a follower.
- [dead-nodes](dead-nodes.md): Removed nodes that restart, and rollbacks during their removal.
- [replica-repair](replica-repair.md): The state machine of a replica's repair.
- [retained-copies](retained-copies.md): Copies that a recovery or a cutoff jump leaves, and reading them offline.
- [disk-confirmation](disk-confirmation.md): Resuming after a power loss without the machines that stay off.
- [membership-lease](membership-lease.md): Stopping dead nodes that keep running behind a partition.
- [forced-recovery-ownership](forced-recovery-ownership.md): One owner per key after a forced recovery and `repair`.
- [cluster-report](cluster-report.md): One classified report, and operator commands as pure functions of it.
- [control-plane-at-scale](control-plane-at-scale.md): Forced recovery, `status` and retention while nodes stall.
- [orphaned-routes](orphaned-routes.md): Gossiped groups that have no replica left.

## Buckets

- [handoff](handoff.md): The transaction that moves buckets between groups.
- [hash-slots](hash-slots.md): Spreading one range over several groups.
- [deduplication](deduplication.md): At-most-once mutations across retries and handoffs.
- [retention](retention.md): Expiry without tombstones, under wrong clocks and changed settings.
- [change-windows](change-windows.md): Reading what has changed since a cursor, without a second log.

## Storage

- [storage-engine](storage-engine.md): Why the engine is not RocksDB, and its design.
- [wal](wal.md): One write-ahead log for all of a node's groups.
- [block-layout](block-layout.md): The block format and its codec.
- [disk-space](disk-space.md): Bytes per record on disk, against the data's entropy.
- [commit-time-storage](commit-time-storage.md): Where commit times are stored, and what they cost.
- [purge](purge.md): How `rpstore compact` removes erased values from every file.
- [memtable-batches](memtable-batches.md): Batched memtable inserts and the existence check.
- [deferred-sorting](deferred-sorting.md): Sorting records only when their order is needed.
- [background-work](background-work.md): Flushes and compaction on a one-core node.
- [large-node](large-node.md): 200 million records on a node with 4 GiB.
- [segment-parity](segment-parity.md): Repairing a damaged file without a peer, and reading before an insert is logged.

## Addressing and membership

- [rp-star-variants](rp-star-variants.md): Index pages, images or broadcasts.
- [unavailable-range-broadcasts](unavailable-range-broadcasts.md): Limiting the look-ups of ranges that have no quorum.
- [many-buckets](many-buckets.md): 400,000 buckets, and the work that grew with their number.
- [index-pages](index-pages.md): Index pages as soft state.
- [addressing-at-600-processes](addressing-at-600-processes.md): Measurements of new and stale clients, hot tails, wide scans and the variants.
- [cold-clients](cold-clients.md): Bulk look-ups for thousands of new clients.
- [cold-start-hot-groups](cold-start-hot-groups.md): What saturated the hot groups in a cold start, and the gain of each relay rule.
- [gossip](gossip.md): Fixed neighbors, pushed changes and sampled load.
- [init](init.md): Creating exactly one cluster without a coordinator.
- [cluster-identity](cluster-identity.md): Binding clients and nodes to their cluster when addresses change.
- [named-clusters](named-clusters.md): Seeds that carry the cluster id, and the cluster file of `init`.
- [index-summaries](index-summaries.md): New clients fetch joined owners in small chunks, instead of the index.
- [round-trip-timeouts](round-trip-timeouts.md): Hedges and timeouts follow measured round trips.

## Placement and hot routes

- [placement](placement.md): The first design of placement.
- [node-load](node-load.md): Balancing nodes instead of groups, and dividing a new file.
- [home-node](home-node.md): Fewer connections in a cold start with TLS, and why relays' batches are small.
- [write-relays](write-relays.md): Relays that batch a hot group's small writes.
- [relay-count](relay-count.md): Relays only where they combine writes.
- [cold-start](cold-start.md): Who connects when with TLS, and what throttled hot groups meanwhile.
- [relay-window](relay-window.md): What starved hot groups in a cold start, and relaying through a leader's neighbors.
- [saturated-groups](saturated-groups.md): Which messages kept a saturated group saturated, and when a slowed leader hands over.
- [hot-route-recovery](hot-route-recovery.md): Why a hot route stayed overloaded after a cold start.
- [spread-policy](spread-policy.md): When to spread and gather a tail, and the relays that this needed.
- [relays-or-more-groups](relays-or-more-groups.md): Whether hash slots make relays unnecessary.
- [placement-one-balancer](placement-one-balancer.md): One decision for transfers, moves, spreads and gathers.
- [placement-at-rest](placement-at-rest.md): Moving load and leaderships only off congested nodes, and election timeouts under stalls.
- [slow-leader-of-a-busy-group](slow-leader-of-a-busy-group.md): Why moves are not the scan tail on 200 servers, and a rule for transfers that was not adopted.
- [placement-under-saturation](placement-under-saturation.md): Busy targets, slow spreads, and the remedies tried.
- [sweep-rotation](sweep-rotation.md): Even nodes after a bulk load.
- [busy-relays](busy-relays.md): A hot group's members stop relaying for others in a cold start.

## Writes and overload

- [insert-path](insert-path.md): The cost of an unbatched insert.
- [insert-cpu](insert-cpu.md): CPU time per insert, change by change.
- [request-path](request-path.md): Allocations and cache misses of an insert.
- [optimized-build](optimized-build.md): Profile-guided and link-time optimization.
- [whole-load-tail](whole-load-tail.md): What the slowest inserts wait for under the full load.
- [client-writes](client-writes.md): Retries and failover in the client, before flow control.
- [write-deadlines](write-deadlines.md): Deadlines in the leader's clock, so that a late put overwrites nothing.
- [write-admission](write-admission.md): The first write admission, and the cost of applying an insert.
- [load-control](load-control.md): Pacing and credits on the server.
- [congested-clients](congested-clients.md): What a client does when its own CPU or link is the limit.
- [client-flow-control](client-flow-control.md): Queues per group, credits and the retry budget in the client.
- [write-rule-ablation](write-rule-ablation.md): What each write rule of the client gains, late replies, and a saturated I/O thread.
- [batch-admission](batch-admission.md): Why writes overran their timeouts, and how an I/O thread bounds and paces them.
- [block-loads](block-loads.md): Large batches travel, and are stored, as finished blocks.
- [bulk-loaders](bulk-loaders.md): 256 loaders on limited links, and which of their refusals are inevitable.
- [overload-cases](overload-cases.md): The loads that broke 0.4.0 on one machine, repeated, with the test of each.
- [write-limits](write-limits.md): Each kind of write at its stated limits, beside small inserts.

## Scans

- [client-scans](client-scans.md): Completeness, decoding and hedging in the client.
- [scan-coverage](scan-coverage.md): Scans of ranges that are spread over hash slots.
- [read-budget](read-budget.md): A bound on the bytes that a client's reads have requested.
- [read-rule-ablation](read-rule-ablation.md): What each read rule of the client gains, and the wide scans of new clients.
- [scan-latency](scan-latency.md): One round trip for a small scan, and server CPU time per record.
- [scan-timeline](scan-timeline.md): The steps and wake-ups of one scan.
- [scan-breakdown](scan-breakdown.md): Reporting a scan's latency by phase.
- [vector-encoder](vector-encoder.md): The storage cost of a batched record: AVX2, and chunks per partition.
- [vector-decoder](vector-decoder.md): The client's cost of a large scan: AVX2, prefetching and recycled buffers.
- [small-replies](small-replies.md): The bytes of a small scan.
- [large-scans](large-scans.md): The slowest scans of 50,000 records.
- [early-hedges](early-hedges.md): Early hedges and their budget, takeover, one barrier per scan, receive windows and forwards.
- [synchronized-stalls](synchronized-stalls.md): Idle connections and timers that stalled all nodes at once, and hedge variants that gained too little.
- [slow-machines](slow-machines.md): Why hedges did not hide one slow machine; the log exchange, its model and two stale reads.
- [scan-variants](scan-variants.md): Codecs and transfer strategies on separate machines.
- [wide-scans](wide-scans.md): Scans of hundreds of groups.
- [revised-conditions](revised-conditions.md): Conditions whose meaning changed, in a mixed cluster.
- [server-filters](server-filters.md): Filters, projection and counts on encoded columns, and their cost to other scans.
- [hot-tail-scans](hot-tail-scans.md): Scans that meet a split or a move.
- [route-lists](route-lists.md): Scan requests with many intervals are bounded, and read in time slices.

## Interfaces and operator commands

- [backup-chains](backup-chains.md): Incremental and sharded backups without coordination, and S3.
- [import-export](import-export.md): Import, export, backup and restore.
- [misread-input](misread-input.md): CSV, times and bounds that gave a wrong result without an error.
- [memory-limit](memory-limit.md): Resident memory under combined load, and why a limit below 256 MiB is refused.
- [http-gateway](http-gateway.md): The gateway's authority, and what compressed responses cost.
- [dashboard-live-view](dashboard-live-view.md): A live view without a second evaluator of filters.
- [http-limits](http-limits.md): HTTP within a node's limits of memory and file descriptors.
- [queued-results](queued-results.md): Back-pressure from Python's event loop to the read budget.
- [python-client](python-client.md): Interpreter exit and asyncio.
- [typed-columns](typed-columns.md): Columns, groups and text output of a scan, in every interface.
- [operator-commands](operator-commands.md): `status` and `node remove` without a master.
- [spread-operator-commands](spread-operator-commands.md): `verify`, `repair` and `status` on spread ranges.
- [salvage-merge](salvage-merge.md): Merging a salvaged copy without record versions.

## Testing

- [simulator](simulator.md): The deterministic simulator, and the bugs that it found.
- [ci-time](ci-time.md): Where CI's time went, and the stages that overlap.
- [other-schedules](other-schedules.md): Scenario tests under other seeds.
- [history-checker](history-checker.md): Checking client histories against the guarantees.
- [audit](audit.md): The audit of real processes: its checker, runs and findings.
- [audit-of-0.7.0](audit-of-0.7.0.md): Independent checks of the last changes before 0.7.0.
- [independent-review](independent-review.md): A model's review of relaxed tests and safety-critical code.
- [cluster-test-races](cluster-test-races.md): Races in the tests on real processes.
- [checks-of-0.7.0](checks-of-0.7.0.md): Recorded histories, simulator seeds and other schedules after the loss fixes.

## Benchmarks

- [workload](workload.md): A load generator that checks every answer.
- [load-generator-cost](load-generator-cost.md): Generating the full load on 16 cores.
- [preload](preload.md): Loading a large cluster from one bucket.
- [peer-comparison](peer-comparison.md): The comparison with PostgreSQL, MongoDB and etcd.
- [scale-runs](scale-runs.md): 600 nodes on one machine.
- [one-machine-results](one-machine-results.md): Every one-machine figure of 0.4.0, and its comparison with 0.5.0.
- [cost-of-fixes](cost-of-fixes.md): The speed of 0.6.0 against 0.5.0.
- [cost-of-0.7.0](cost-of-0.7.0.md): The speed of 0.7.0 against 0.6.0.
- [cost-of-0.8.0](cost-of-0.8.0.md): Failover, overload and the whole load against 0.7.0; why saturated nodes vary; the insert p99.
- [results-of-0.7.0](results-of-0.7.0.md): The one-machine runs for the release of 0.7.0, with the other databases.
- [fleet](fleet.md): What the first runs on separate machines showed.
- [fleet-early-results](fleet-early-results.md): Their tables, up to 0.4.0, with plots for [10](fleet-10.svg), [240](fleet-240.svg) and [600](fleet-600.svg) servers.
- [fleet-benchmark](fleet-benchmark.md): The unattended fleet benchmark, and its reference run.
- [fleet-measurements](fleet-measurements.md): What each change gained on the fleet.
- [fleet-0.5.0-results](fleet-0.5.0-results.md): The figures of 0.5.0 on 60 to 450 servers.
- [slow-servers](slow-servers.md): Slowing the replicas of the busiest route on real machines.
- [fleet-with-tls](fleet-with-tls.md): Where the time goes on separate machines with TLS, against a probe that hedges and takes over.
- [fleet-without-amplification](fleet-without-amplification.md): The largest cluster again, after the work on saturated servers.
- [real-size](real-size.md): 200 million records on each server, with retention, cold scans and a rebuild.
- [simulator-watchdog](simulator-watchdog.md): Ending a seed whose simulated time has stopped, and the heavy seeds that a CPU limit failed.
- [fleet-of-0.7.0](fleet-of-0.7.0.md): The cold start, sharded backups and the real size on the release's last builds.
- [fleet-of-0.8.0](fleet-of-0.8.0.md): The main job at the real size, after the work on look-ups and the index.
- [fleet-of-0.8.0-metrics](fleet-of-0.8.0-metrics.md): Its message counts and moves, by interval.
- [fleet-model](fleet-model.md): Reproducing the fleet's overloads in the simulator.

## Bugs

One file for each: how it was found and showed, its cause, its fix and its test.

### Open, wholly or in part

- [b6-retries-end-before-timeout](bugs/b6-retries-end-before-timeout.md): An unanswered write is not repeated until a long `timeout` ends (open).
- [backlogged-client-refuses-after-recovery](bugs/backlogged-client-refuses-after-recovery.md): A few clients refuse inserts for 3 s after their group has recovered (narrowed).
- [blocked-port-keeps-leader](bugs/blocked-port-keeps-leader.md): A node whose port was blocked kept its leaderships, and nobody could write to them (partly fixed).
- [bulk-loaders-get-refused](bugs/bulk-loaders-get-refused.md): Many loaders are refused, and reach 70% of the rate of four (open).
- [changes-miss-after-recovery-or-revert](bugs/changes-miss-after-recovery-or-revert.md): A follower silently diverged after three kinds of loss (narrowed).
- [concurrent-streams-fail-on-slow-link](bugs/concurrent-streams-fail-on-slow-link.md): Many streams of one client time out together on a slow link (narrowed).
- [congested-client-collapses](bugs/congested-client-collapses.md): Writers behind a slow link lost their connections, and writers short of CPU time started slowly.
- [cut-off-replicas-expire-by-old-period](bugs/cut-off-replicas-expire-by-old-period.md): Replicas behind a partition kept expiring by a replaced period (partly fixed).
- [cutoff-copy-is-best-effort](bugs/cutoff-copy-is-best-effort.md): The copy before a jump of the cutoff was attempted only once (partly fixed).
- [dead-node-lease-gaps](bugs/dead-node-lease-gaps.md): Dead nodes can outlast the wait for their leases (narrowed).
- [empty-nodes-at-new-addresses-lose-writes](bugs/empty-nodes-at-new-addresses-lose-writes.md): Volumes that return in place of empty nodes at new addresses lack the writes since (narrowed).
- [existing-buckets-exceed-memory](bugs/existing-buckets-exceed-memory.md): A node keeps more buckets than its memory allows if they exist already (open).
- [expired-write-lands-after-pause](bugs/expired-write-lands-after-pause.md): A resumed node executed expired writes over later acknowledged ones (partly fixed).
- [former-member-deletes-intact-copy](bugs/former-member-deletes-intact-copy.md): A returning former member deleted the only intact copy of a block (partly fixed).
- [hot-route-spreads-late](bugs/hot-route-spreads-late.md): a route that becomes hot suddenly, or on a slow machine, fails inserts for seconds (open).
- [increment-trusts-damaged-parts](bugs/increment-trusts-damaged-parts.md): Increments reported complete points on top of a damaged part (narrowed).
- [interrupted-command-acts-later](bugs/interrupted-command-acts-later.md): A killed command can take effect until its timeout, after a later one (narrowed).
- [k1-dead-nodes-revive-group](bugs/k1-dead-nodes-revive-group.md): Nodes that were declared dead serve again behind a partition (partly fixed).
- [k17-silent-zone-fails-inserts](bugs/k17-silent-zone-fails-inserts.md): A few inserts spent their timeout when a zone went silent under a fast-moving tail.
- [k2-dead-nodes-keep-acknowledging](bugs/k2-dead-nodes-keep-acknowledging.md): Two nodes that were only cut off keep acknowledging writes after a forced recovery (partly fixed).
- [k20-saturated-client-returns-late](bugs/k20-saturated-client-returns-late.md): Calls return over 100 ms after their timeout if the I/O thread or asyncio loop is saturated.
- [k26-silent-node-postpones-recovery](bugs/k26-silent-node-postpones-recovery.md): Any silent node postpones every forced recovery (open).
- [k30-interrupted-snapshot](bugs/k30-interrupted-snapshot.md): A cleanly stopped node of 0.4.0 did not start after an upgrade if it was receiving a replica (partly fixed).
- [k6-clock-errors-expire-records](bugs/k6-clock-errors-expire-records.md): One wrong clock at `config set retention` lifted the rate limit of the cutoff (partly fixed).
- [k7-restored-witness](bugs/k7-restored-witness.md): A node whose disk and witness are rolled back together counts as verified (partly fixed).
- [k9-second-init-on-wiped-seeds](bugs/k9-second-init-on-wiped-seeds.md): A second `init` on wiped, isolated seeds creates another cluster (partly fixed).
- [load-moves-later-than-0.6.0](bugs/load-moves-later-than-0.6.0.md): a slow machine with an average load keeps its ranges for a minute (open).
- [many-buckets-stall-event-loop](bugs/many-buckets-stall-event-loop.md): A checkpoint holds its event loop in proportion to the buckets (narrowed).
- [merge-revives-records-erased-by-time](bugs/merge-revives-records-erased-by-time.md): A merge inserts missed records of an interval that was erased by time (open).
- [missed-retirement-stops-recovered-group](bugs/missed-retirement-stops-recovered-group.md): A node that a recovery missed retired a group that was serving (partly fixed).
- [new-clients-collapse-on-many-buckets](bugs/new-clients-collapse-on-many-buckets.md): New writers fail three quarters of their inserts on 325,000 buckets (narrowed).
- [owner-check-skips-keys-behind-lost-key](bugs/owner-check-skips-keys-behind-lost-key.md): A batch with one unavailable key fails for its available keys, if a survivor is outdated (open).
- [plain-dead-needs-flag-after-restart](bugs/plain-dead-needs-flag-after-restart.md): `node remove --dead` asks for `--accept-data-loss` although nothing is at risk (partly fixed).
- [range-erasure-ignores-owner-check](bugs/range-erasure-ignores-owner-check.md): A range erasure through an outdated survivor waits for the unavailable group (open).
- [recovery-misses-unknown-node](bugs/recovery-misses-unknown-node.md): A forced recovery ignores a node that its seed has never heard of (partly fixed).
- [recovery-reverts-settings](bugs/recovery-reverts-settings.md): The suspension of `retention` reached the survivor only by gossip (partly fixed).
- [released-address-binds-foreign-cluster](bugs/released-address-binds-foreign-cluster.md): One foreign seed wins if another seed has the address of its stopped node.
- [replay-exceeds-memory-limit](bugs/replay-exceeds-memory-limit.md): The first start with a lower memory limit loads the whole log of the previous run (open).
- [retention-unconfirmed-in-outage](bugs/retention-unconfirmed-in-outage.md): `config set retention` exits with 4 while a range is unavailable (partly fixed).
- [reverted-disks-drop-backed-up-records](bugs/reverted-disks-drop-backed-up-records.md): After a reversion of all disks, an increment silently dropped records (narrowed).
- [scan-burst-fails-requests](bugs/scan-burst-fails-requests.md): A client's burst of large scans failed its small ones before their timeout (narrowed).
- [slow-link-streams-fail](bugs/slow-link-streams-fail.md): A large stream or a backup timed out on links of a few Mbit/s (partly fixed).
- [slow-replicas-saturate-group](bugs/slow-replicas-saturate-group.md): slow machines keep a busy group (partly fixed).
- [slow-voter-blocks-reboot](bugs/slow-voter-blocks-reboot.md): After a reboot of two machines, one slow disk prevented every election (partly fixed).
- [snapshot-waits-for-paused-source](bugs/snapshot-waits-for-paused-source.md): A group was unavailable for 8 s if its leader hung while it sent a snapshot (partly fixed).
- [status-opens-connection-to-every-node](bugs/status-opens-connection-to-every-node.md): One node makes a TLS handshake with every event loop for each report.
- [twice-confirmed-old-disk-discards-new-writes](bugs/twice-confirmed-old-disk-discards-new-writes.md): A machine from before a wrong `confirm-disks` could be elected, and displace the writes since (open).
- [two-damaged-blocks-never-heal](bugs/two-damaged-blocks-never-heal.md): Damage on two replicas stays if the intact third one needs a snapshot (partly fixed).
- [unrepairable-block-stops-writes](bugs/unrepairable-block-stops-writes.md): A block that no replica could repair closed the group again and again (partly fixed).
- [wide-scan-of-new-client-times-out](bugs/wide-scan-of-new-client-times-out.md): A new client's scan of thousands of buckets can exceed its timeout (open).

### Closed

- [abandoned-http-filter-keeps-running](bugs/abandoned-http-filter-keeps-running.md): An HTTP filter ran to the end of its range after its caller had disconnected (fixed).
- [abandoned-reads-refuse-others](bugs/abandoned-reads-refuse-others.md): 4,096 abandoned scans refused every HTTP request.
- [abandoned-scans-block-healthz](bugs/abandoned-scans-block-healthz.md): Requests of disconnected clients keep their connection slots.
- [abandoned-writes-block-healthz](bugs/abandoned-writes-block-healthz.md): Writes whose callers had disconnected kept their HTTP connection slots.
- [aborted-handoff-stays-open](bugs/aborted-handoff-stays-open.md): An aborted handoff to a group that never started hid ownerless keys from two checks.
- [absolute-url-request-refused](bugs/absolute-url-request-refused.md): An HTTP request whose target is an absolute URL got status 400 (fixed).
- [acknowledged-write-awaits-cut-link](bugs/acknowledged-write-awaits-cut-link.md): A write waited for half of any timeout on a link that failed after TCP had acknowledged it (fixed).
- [adopted-learner-shares-process](bugs/adopted-learner-shares-process.md): A sole survivor promoted a learner in its own process, which then acknowledged writes alone.
- [aged-cluster-refuses-lossless-dead](bugs/aged-cluster-refuses-lossless-dead.md): After two removals, any leader change made `node remove --dead` report lost writes.
- [all-columns-retypes-numeric-id](bugs/all-columns-retypes-numeric-id.md): `--columns all` turned a numeric `id` or `route` member into a string (fixed).
- [announced-frames-close-others](bugs/announced-frames-close-others.md): Four bytes from one client closed the connections of others.
- [archived-parts-stop-increments](bugs/archived-parts-stop-increments.md): Every increment failed once S3 had archived an earlier part (fixed).
- [as-of-restores-later-writes-of-old-backup](bugs/as-of-restores-later-writes-of-old-backup.md): `--as-of` took the start of an old backup for its end (fixed).
- [as-of-selects-wrong-point](bugs/as-of-selects-wrong-point.md): A slow clock let `--as-of` select a point with later writes (narrowed).
- [async-cancel-descriptors](bugs/async-cancel-descriptors.md): Each cancelled asyncio call keeps a file descriptor until its timeout.
- [async-close-raises-runtime-error](bugs/async-close-raises-runtime-error.md): `AsyncClient.close` raised once the main thread had returned (fixed).
- [async-locate](bugs/async-locate.md): `AsyncClient.locate` overruns its timeout, and makes `close` skip pending writes.
- [aws-ca-bundle-keeps-system-trust](bugs/aws-ca-bundle-keeps-system-trust.md): `AWS_CA_BUNDLE` did not end the trust in the system's authorities (fixed).
- [b11-reboot-needs-flag](bugs/b11-reboot-needs-flag.md): Two pages disagreed on the command after a reboot with one member lost.
- [b5-round-exceeds-read-budget](bugs/b5-round-exceeds-read-budget.md): One round of a scan requested many times `read_budget_bytes`.
- [backup-counts-other-files](bugs/backup-counts-other-files.md): A backup that was copied with macOS could not be restored.
- [backup-fails-with-first-node](bugs/backup-fails-with-first-node.md): A backup failed if the node that it asked for the cluster id was killed at that moment (fixed).
- [backup-needs-log-space](bugs/backup-needs-log-space.md): `backup` failed on a cluster that could not write its log (fixed).
- [backup-reports-absent-point](bugs/backup-reports-absent-point.md): `backup` reported a complete point that could not be restored (fixed).
- [backup-resumes-other-cluster](bugs/backup-resumes-other-cluster.md): `backup` continued the incomplete backup of another cluster.
- [backup-url-is-local-path](bugs/backup-url-is-local-path.md): A backup to a URL went to a local directory (fixed).
- [bad-disk-condemns-peers](bugs/bad-disk-condemns-peers.md): One disk that returned wrong bytes made both intact replicas count as damaged.
- [bad-sector-hides-log-from-salvage](bugs/bad-sector-hides-log-from-salvage.md): One unreadable sector made `salvage` drop every group's log.
- [bare-year-bound](bugs/bare-year-bound.md): `erase-range --until 2026` meant 20:26 today.
- [base64-plus-wrong-key](bugs/base64-plus-wrong-key.md): A `+` in a base64 URL parameter named another key.
- [blocked-log-stops-cluster](bugs/blocked-log-stops-cluster.md): A stalled reader of standard error froze the nodes.
- [boot-clock-stops-service](bugs/boot-clock-stops-service.md): A TLS node that boots before its clock is set is never restarted.
- [broadcast-client-keeps-only-seeds](bugs/broadcast-client-keeps-only-seeds.md): With `addressing broadcast`, a client fails once its seeds are down.
- [broadcast-import-no-retry](bugs/broadcast-import-no-retry.md): With `addressing broadcast`, import did not retry an unreachable range.
- [broadcasts-after-outage](bugs/broadcasts-after-outage.md): After a reboot with unavailable ranges, broadcasts took 30 s to fall below one a second.
- [broken-link-withholds-ranges](bugs/broken-link-withholds-ranges.md): One broken link kept a recovered group's ranges withheld (fixed).
- [buckets-listing-skips-moving-range](bugs/buckets-listing-skips-moving-range.md): `buckets` could omit or repeat a range that was moving (fixed).
- [buckets-omits-unavailable-ranges](bugs/buckets-omits-unavailable-ranges.md): `buckets` exited with 0 and omitted the ranges of a group that was down (fixed).
- [bulk-load-leaves-long-rebalancing](bugs/bulk-load-leaves-long-rebalancing.md): After a bulk load, an idle cluster keeps handing off ranges for minutes.
- [burst-deposes-leader](bugs/burst-deposes-leader.md): A burst of client packets that outlasted the election timeout deposed a working leader.
- [busy-client-keeps-removed-contacts](bugs/busy-client-keeps-removed-contacts.md): After all machines were replaced, an open client had one live contact.
- [busy-writer-starves-behind-loaders](bugs/busy-writer-starves-behind-loaders.md): A busy client's single inserts are queued as bulk writes, and fail beside a bulk load.
- [cancelled-wait-ends-async-stream](bugs/cancelled-wait-ends-async-stream.md): After one cancelled wait, an asyncio stream ended without an error (fixed).
- [chain-backup-outlasts-timeout](bugs/chain-backup-outlasts-timeout.md): A run failed only after nine timeouts (fixed).
- [chain-hides-previous-release-backup](bugs/chain-hides-previous-release-backup.md): `restore` ignored a newer plain backup in a chain's directory (fixed).
- [changes-cursor-passes-lost-output](bugs/changes-cursor-passes-lost-output.md): `rpstore changes` saved its cursor past lines that no consumer could get (fixed).
- [changes-cursor-passes-unread-socket](bugs/changes-cursor-passes-unread-socket.md): `changes` saved its cursor past unread lines in a socket (fixed).
- [changes-example-skips-failed-batch](bugs/changes-example-skips-failed-batch.md): The guide's C++ loop skipped a batch that it had failed to apply (fixed).
- [changes-hangs-on-locked-output](bugs/changes-hangs-on-locked-output.md): `changes` hung while its caller held a lock on the output (fixed).
- [changes-takes-erofs-for-synced](bugs/changes-takes-erofs-for-synced.md): `changes` took a sync that failed with `EROFS` for a success (fixed).
- [clock-fetch-reads-as-overload](bugs/clock-fetch-reads-as-overload.md): A first put that ran out of time blamed an overload (fixed).
- [closed-loop-keeps-read-budget](bugs/closed-loop-keeps-read-budget.md): An `AsyncClient` refused all reads after an event loop closed with an unfinished one.
- [closed-nominee-stalls-recovery](bugs/closed-nominee-stalls-recovery.md): A forced recovery exited with 0 although its closed nominee could not bring the other survivor up to date.
- [closed-replica-loses-recovery](bugs/closed-replica-loses-recovery.md): A forced recovery ignored a replica whose state was closed, and deleted its newer log.
- [closed-replicas-exchange-leadership](bugs/closed-replicas-exchange-leadership.md): Two replicas with closed states handed the leadership back and forth at every tick.
- [closed-standard-input](bugs/closed-standard-input.md): `import -` hung if standard input was closed.
- [column-choice-hides-other-route](bugs/column-choice-hides-other-route.md): Unticking a column hid the members of other routes.
- [columns-blank-after-whitespace](bugs/columns-blank-after-whitespace.md): Columns are empty for a JSON value that starts with whitespace.
- [columns-id-is-blank](bugs/columns-id-is-blank.md): `--columns id,name` exported an empty `id` column.
- [comma-in-column-name](bugs/comma-in-column-name.md): A column whose name has a comma could not be selected or grouped (fixed).
- [compact-hangs-on-full-disk](bugs/compact-hangs-on-full-disk.md): A full disk kept its shed replicas, and `compact` waited for 6 h.
- [compact-hangs-on-paused-node](bugs/compact-hangs-on-paused-node.md): `compact` and `verify` waited for hours if their node stopped answering.
- [compact-misses-undeleted-file](bugs/compact-misses-undeleted-file.md): `compact` succeeded beside a file whose deletion had failed.
- [concurrent-drains-leave-two-nodes](bugs/concurrent-drains-leave-two-nodes.md): Two simultaneous drains left two active nodes.
- [concurrent-salvage-omits-replicas](bugs/concurrent-salvage-omits-replicas.md): A second `salvage` took the first for a running node.
- [config-set-waits-for-silent-node](bugs/config-set-waits-for-silent-node.md): With one of three nodes silent, `config set` took 9 to 12 s.
- [confirm-disks-misses-ownerless-keys](bugs/confirm-disks-misses-ownerless-keys.md): `node confirm-disks` exited with 0 while whole groups were off.
- [confirmer-ignores-hidden-groups](bugs/confirmer-ignores-hidden-groups.md): A recovered group confirmed a stale range while a learner held the newer copy.
- [copies-delete-leaves-unlisted-copies](bugs/copies-delete-leaves-unlisted-copies.md): `copies delete --reason` exited with 0 and left every copy beyond 128.
- [corruption-report-ignored](bugs/corruption-report-ignored.md): Nodes ignored a client's report of a damaged block.
- [cpp-tls-exit-race](bugs/cpp-tls-exit-race.md): A C++ program with active TLS clients could crash at exit (fixed).
- [create-ca-overwrites-certificate](bugs/create-ca-overwrites-certificate.md): `cert create-ca` overwrote the `ca.crt` of a TLS directory.
- [cross-origin-get-executes](bugs/cross-origin-get-executes.md): Without TLS, a page of another origin could start a GET.
- [csv-base64-is-not-decoded](bugs/csv-base64-is-not-decoded.md): A CSV column `value_base64` was stored undecoded.
- [csv-export-retypes-cells](bugs/csv-export-retypes-cells.md): A CSV export changed `-1e-05` and null.
- [csv-formula-after-semicolon](bugs/csv-formula-after-semicolon.md): The CSV formula guard missed a formula after `;` or a line break.
- [ctime-date-gets-false-error](bugs/ctime-date-gets-false-error.md): `import` took the hour of `Fri Jan  8 06:00:00 2027` for its year (fixed).
- [cut-leader-delays-every-write](bugs/cut-leader-delays-every-write.md): A leader that one client could not reach delayed each of its sparse writes.
- [cut-off-relay-hides-new-leader](bugs/cut-off-relay-hides-new-leader.md): Some writes of a hot route took seconds after the leader's zone had lost power.
- [cutoff-copy-misses-moved-records](bugs/cutoff-copy-misses-moved-records.md): Records that moved during a retention change expired without a copy.
- [damage-runbook-drops-unverified-inserts](bugs/damage-runbook-drops-unverified-inserts.md): The damage runbook left acknowledged inserts in `unverified`.
- [damage-runbook-erases-backed-up-records](bugs/damage-runbook-erases-backed-up-records.md): A scheduled backup during the damage runbook hid the erased records.
- [damage-runbook-erases-healthy-group](bugs/damage-runbook-erases-healthy-group.md): The damage runbook erased the records of undamaged groups.
- [damage-runbook-erases-newer-writes](bugs/damage-runbook-erases-newer-writes.md): The damage runbook erased readable writes if the intact replica lagged.
- [damage-runbook-erases-older-records](bugs/damage-runbook-erases-older-records.md): For one damaged block of late records, the runbook erased 19,600 intact ones.
- [damage-runbook-erases-siblings](bugs/damage-runbook-erases-siblings.md): The runbook for damage beyond the parity erased intact records (fixed).
- [damaged-checkpoint-is-never-deleted](bugs/damaged-checkpoint-is-never-deleted.md): A node kept the files of a group that it had left if their checkpoint was damaged.
- [damaged-membership-not-recovered](bugs/damaged-membership-not-recovered.md): A node without `--join` did not recover a damaged `membership` file.
- [damaged-nominee-deletes-intact-learner](bugs/damaged-nominee-deletes-intact-learner.md): A forced recovery replaced a learner's intact copy with the nominee's damaged one.
- [damaged-replica-discards-last-readable-copy](bugs/damaged-replica-discards-last-readable-copy.md): A replica with other damage deleted the last readable copy of a block.
- [damaged-snapshot-evicts-intact-replica](bugs/damaged-snapshot-evicts-intact-replica.md): One flipped bit was copied to all replicas, and the intact replica was deleted.
- [damaged-state-file-sets-no-metric](bugs/damaged-state-file-sets-no-metric.md): A damaged `membership` or `init_ballot` file raised no alert.
- [damaged-tombstones-count-again](bugs/damaged-tombstones-count-again.md): A damaged `tombstones` file counted as a new corruption at every start.
- [dashboard-link-loses-columns](bugs/dashboard-link-loses-columns.md): A link with ticked columns showed empty cells, or failed.
- [dashboard-small-faults](bugs/dashboard-small-faults.md): Small faults of the dashboard.
- [datetime-constant-compares-bytes](bugs/datetime-constant-compares-bytes.md): A `datetime` in a condition on a member selected the wrong records (fixed).
- [dead-address-kills-starting-node](bugs/dead-address-kills-starting-node.md): `node remove --dead ADDRESS` declared dead the node that started at that address meanwhile.
- [dead-learner-is-no-substitute](bugs/dead-learner-is-no-substitute.md): A forced recovery exited with 0 and recovered nothing if the survivor had stopped during a drain.
- [dead-old-node-never-exits](bugs/dead-old-node-never-exits.md): A dead node of the previous release never learned of its removal.
- [deadline-ignored-during-upgrade](bugs/deadline-ignored-during-upgrade.md): An HTTP put overwrote a later write despite its `deadline` (fixed).
- [default-id-merges-rows](bugs/default-id-merges-rows.md): An import merged different rows, and counted each as a record (fixed).
- [delayed-retention-deletes](bugs/delayed-retention-deletes.md): A paused node applied an expired `config set retention` over a later one.
- [deleted-lock-corrupts-wal](bugs/deleted-lock-corrupts-wal.md): After `lock` was deleted, a second process overwrote the live log.
- [deleted-segment-never-refetched](bugs/deleted-segment-never-refetched.md): A running node never noticed a deleted segment file.
- [delta-block-escapes-compact](bugs/delta-block-escapes-compact.md): A handoff could carry an erased value past `compact` (fixed).
- [denied-batch-holds-credits](bugs/denied-batch-holds-credits.md): Forbidden batches held the credits of authorized clients.
- [denied-batch-stores-its-inserts](bugs/denied-batch-stores-its-inserts.md): A batch outside a client's role stored most of its inserts (fixed).
- [disk-alert-after-refusals](bugs/disk-alert-after-refusals.md): `RpstoreDiskFillsSoon` stays silent while a slowly filling disk stops all writes.
- [dispatcher-scans-stay-forwarded](bugs/dispatcher-scans-stay-forwarded.md): With 320,000 buckets, 4% of a running dispatcher's scans are forwarded.
- [distant-client-keeps-dropped-connections](bugs/distant-client-keeps-dropped-connections.md): A distant TLS client failed after a firewall had forgotten its connections (fixed).
- [download-differs-from-page](bugs/download-differs-from-page.md): The dashboard's download had other rows than the page.
- [download-escapes-bytes](bugs/download-escapes-bytes.md): The dashboard's CSV had `\xNN` where the API's has the byte.
- [drain-cancel-is-lost](bugs/drain-cancel-is-lost.md): `node drain --cancel` exited with 0, but the node stayed draining.
- [drain-cancel-names-removed-node](bugs/drain-cancel-names-removed-node.md): `node drain --cancel ADDRESS` failed for a stopped node at the address of a removed one.
- [drained-host-lets-dead-nodes-serve](bugs/drained-host-lets-dead-nodes-serve.md): With one node drained, two dead nodes of four served behind a partition.
- [drained-host-stops-cluster-with-zone](bugs/drained-host-stops-cluster-with-zone.md): With three active and three drained hosts, the loss of one zone stopped the cluster.
- [early-year-is-misprinted](bugs/early-year-is-misprinted.md): A time before the year 1000 was printed in a form that did not parse.
- [ed25519-authority-refused](bugs/ed25519-authority-refused.md): `cert issue` refused an Ed25519 authority.
- [election-loop-unsplittable-buckets](bugs/election-loop-unsplittable-buckets.md): A new leader decoded every unsplittable bucket in one loop iteration.
- [empty-cluster-raises-no-alert](bugs/empty-cluster-raises-no-alert.md): No alert fired while all nodes ran without their volumes (fixed).
- [empty-nodes-cannot-be-removed](bugs/empty-nodes-cannot-be-removed.md): `node remove` never ended if half of the nodes had started empty.
- [empty-seeds-selects-local-cluster](bugs/empty-seeds-selects-local-cluster.md): An empty environment variable selected the default (fixed).
- [encoding-overrides-byte-order-mark](bugs/encoding-overrides-byte-order-mark.md): `--encoding windows-1252` garbled a file with the byte order mark of UTF-8.
- [erase-by-time-erases-twice](bugs/erase-by-time-erases-twice.md): `erase-range` by time erased a record that was inserted after its key's erasure.
- [erase-by-time-fails-on-slow-link](bugs/erase-by-time-fails-on-slow-link.md): `erase-range` by time stopped midway on a slow uplink.
- [erase-range-dry-run-erases](bugs/erase-range-dry-run-erases.md): `erase-range --from= --dry-run` erased the range.
- [erase-range-loops-at-relay](bugs/erase-range-loops-at-relay.md): `EraseRange` spends its timeout if its bucket moves while the client uses a relay.
- [erase-range-skips-confirmation](bugs/erase-range-skips-confirmation.md): `erase-range` did not ask on a terminal if its output was logged.
- [erase-range-understates-erasure](bugs/erase-range-understates-erasure.md): `erase-range` erased records that arrived during its question, and reported the earlier count (fixed).
- [erase-routes-outside-bounds](bugs/erase-routes-outside-bounds.md): `erase-range` failed if a listed route lay outside `--from` and `--to` (fixed).
- [erased-large-values-keep-disk](bugs/erased-large-values-keep-disk.md): Erasing a few large values freed no disk space.
- [erased-records-keep-expiry-suspended](bugs/erased-records-keep-expiry-suspended.md): Expiry stayed suspended after the older records were erased.
- [erased-value-stays-in-log](bugs/erased-value-stays-in-log.md): No command removed an erased value from the write-ahead log.
- [evicted-retirement-revives-group](bugs/evicted-retirement-revives-group.md): A machine that returned after 4,096 later tombstones revived retired groups.
- [excel-time-misreads-first-hour](bugs/excel-time-misreads-first-hour.md): With `--time-format excel`, `23.50` was 23:50 but `00.10` was 02:24 (fixed).
- [expired-authority-issues](bugs/expired-authority-issues.md): `cert issue` succeeded with an expired authority.
- [expired-client-keeps-writing](bugs/expired-client-keeps-writing.md): An expired certificate kept its rights on open connections.
- [expired-client-outcome-unknown](bugs/expired-client-outcome-unknown.md): The first write after a client's certificate had expired ended as `outcome_unknown`.
- [expired-retry-never-ends](bugs/expired-retry-never-ends.md): One node's crash failed a restore that had expired records.
- [export-nests-plain-values](bugs/export-nests-plain-values.md): A value that is no JSON object becomes a member if its export is imported (no fix).
- [extra-delimiter-shifts-cells](bugs/extra-delimiter-shifts-cells.md): `import` stored a row with an unquoted delimiter in shifted columns.
- [failed-start-pins-threads](bugs/failed-start-pins-threads.md): After a failed start with more threads, a node refused its previous `--threads`.
- [failing-leader-blocks-group](bugs/failing-leader-blocks-group.md): A leader that could not write its segment files blocked its group.
- [failing-spare-blocks-rebuilds](bugs/failing-spare-blocks-rebuilds.md): One spare node with a failing disk blocked every rebuild.
- [failover-stalls-write-twice](bugs/failover-stalls-write-twice.md): A write with an outdated image waited twice for one silent leader.
- [filtered-route-list-blocks-loops](bugs/filtered-route-list-blocks-loops.md): One filtered scan of a list of routes blocks the event loops for seconds.
- [finished-batches-block-writes](bugs/finished-batches-block-writes.md): Completed batches of other clients made an idle group refuse writes.
- [follower-exhausts-log-on-full-disk](bugs/follower-exhausts-log-on-full-disk.md): A follower used up the log space of a full disk (fixed).
- [follower-waits-interval-after-failure](bugs/follower-waits-interval-after-failure.md): `changes --follow` waited its whole interval after a failed window (fixed).
- [forgotten-connections-fail-requests](bugs/forgotten-connections-fail-requests.md): The first request failed after a firewall had forgotten a client's connections.
- [forked-child-hangs-at-exit](bugs/forked-child-hangs-at-exit.md): A forked C++ child hung in the destructor of an inherited client.
- [former-nominee-hides-lost-range](bugs/former-nominee-hides-lost-range.md): A second forced recovery did not list a group whose resumed leader had been nominated in the first.
- [formula-escape-in-header](bugs/formula-escape-in-header.md): Import kept the `'` that an export puts before a column name.
- [founded-group-is-listed-as-waiting](bugs/founded-group-is-listed-as-waiting.md): `node confirm-disks` listed a group that was founded during its survey.
- [frozen-delta-blocks-writes](bugs/frozen-delta-blocks-writes.md): A handoff to a slow target refused writes for many seconds.
- [full-btrfs-no-restart](bugs/full-btrfs-no-restart.md): A node could not restart on a full copy-on-write file system.
- [full-disk-stops-or-floods-changes](bugs/full-disk-stops-or-floods-changes.md): One nearly full disk made `changes` fail, or repeat all recent writes (fixed).
- [full-log-aborts](bugs/full-log-aborts.md): Commands aborted, or exited 0 with no output, on a full disk.
- [gateway-exceeds-memory-limit](bugs/gateway-exceeds-memory-limit.md): A gateway kept freed memory beyond its limit (fixed).
- [gateway-keeps-revoked-certificate](bugs/gateway-keeps-revoked-certificate.md): A gateway accepted a revoked certificate while one seed was cut off.
- [gateway-outlasts-replaced-authority](bugs/gateway-outlasts-replaced-authority.md): A certificate of a replaced authority kept its open HTTPS connection.
- [gateway-reloads-unusable-certificate](bugs/gateway-reloads-unusable-certificate.md): A gateway loaded a renewal that cannot serve HTTPS.
- [gateway-stops-with-its-seeds](bugs/gateway-stops-with-its-seeds.md): A gateway refused every request once its seeds had stopped.
- [gzip-slows-nearby-callers](bugs/gzip-slows-nearby-callers.md): Unchanged HTTP programs became five times slower (fixed).
- [half-closed-writer-evicted](bugs/half-closed-writer-evicted.md): At the connection limit, a half-closed writer lost its response.
- [half-joined-node-blocks-recovery](bugs/half-joined-node-blocks-recovery.md): A node that refused to join kept recovered ranges withheld.
- [handoff-exceeds-frame](bugs/handoff-exceeds-frame.md): A range of many buckets with long keys could not be handed off.
- [handoff-with-dead-node](bugs/handoff-with-dead-node.md): A group handed its range to nodes that it knew to be dead.
- [header-heuristics-misjudge-rows](bugs/header-heuristics-misjudge-rows.md): The new header checks refused valid rows, and skipped some above the header.
- [header-line-break](bugs/header-line-break.md): A CSV header with a line break in a cell was refused.
- [healthy-while-disks-full](bugs/healthy-while-disks-full.md): `status` and the dashboard showed no problem while full disks refused writes.
- [held-insert-recreates-erased-key](bugs/held-insert-recreates-erased-key.md): An insert that a handoff had held recreated an erased key.
- [hot-route-recovers-late](bugs/hot-route-recovers-late.md): A hot route's inserts still took over 250 ms in the fourth second after a failure.
- [http-batch-timeout-multiplied](bugs/http-batch-timeout-multiplied.md): An HTTP batch went on after a slice had timed out, and could reorder a key.
- [http-batches-refuse-single-inserts](bugs/http-batches-refuse-single-inserts.md): One job's HTTP batches make a node refuse other callers' single inserts.
- [http-continued-read-as-false](bugs/http-continued-read-as-false.md): `continued=True` was read as false.
- [http-exception-ends-node](bugs/http-exception-ends-node.md): An exception in an HTTP handler would end the process (fixed).
- [http-header-limit-bypassed](bugs/http-header-limit-bypassed.md): One HTTP header could exhaust a node's memory.
- [http-ignores-conditions](bugs/http-ignores-conditions.md): `PUT` with `If-None-Match: *` overwrote a record.
- [http-status-waits-without-timeout](bugs/http-status-waits-without-timeout.md): Requests for `/v1/status` queued without a timeout (fixed).
- [http-trims-record-id](bugs/http-trims-record-id.md): HTTP trimmed `id` and `id_base64`, and so used another record.
- [http-wrong-path-reads-as-absent](bugs/http-wrong-path-reads-as-absent.md): A wrong base path answered `not_found`, like an absent key.
- [hung-disk-never-replaced](bugs/hung-disk-never-replaced.md): A replica whose disk hung was never replaced.
- [hung-syncs-look-healthy](bugs/hung-syncs-look-healthy.md): With two hung disks, `status`, the alerts and `safe-to-stop` reported health.
- [idle-gateway-never-binds](bugs/idle-gateway-never-binds.md): An idle gateway stayed ready and failed every request once two of three seeds had stopped.
- [idle-host-slows-disk-timeouts](bugs/idle-host-slows-disk-timeouts.md): In an idle cluster, a member with a failing disk was replaced six times too late (fixed).
- [import-encodings](bugs/import-encodings.md): Import dropped a last letter, and stopped at a repeated byte order mark or an undecodable line.
- [import-refuses-unpaired-surrogate](bugs/import-refuses-unpaired-surrogate.md): `import` refused a JSON line with an unpaired surrogate as a syntax error (fixed).
- [import-rewrites-invalid-utf8](bugs/import-rewrites-invalid-utf8.md): `import` stored some invalid UTF-8 as escapes.
- [inbound-loss-delays-resignation](bugs/inbound-loss-delays-resignation.md): A leader that received no packets kept its followers for 2.5 s.
- [increment-adopts-recovered-older-values](bugs/increment-adopts-recovered-older-values.md): An increment replaced backed-up values by a survivor's older ones (fixed).
- [increment-adopts-reverted-erasure](bugs/increment-adopts-reverted-erasure.md): After a reversion, a restore stored a key whose erasure the chain had (fixed).
- [increment-drops-expired-records](bugs/increment-drops-expired-records.md): An increment dropped expired records that nobody had erased (fixed).
- [increment-follows-missing-part](bugs/increment-follows-missing-part.md): Increments reported complete points on a run whose files were missing (fixed).
- [initial-retention-acknowledges-expired](bugs/initial-retention-acknowledges-expired.md): After `init --retention`, an expired key was acknowledged and then vanished (fixed).
- [insert-batch-memory](bugs/insert-batch-memory.md): Inserts of existing keys took unbounded memory on all three replicas.
- [intact-replica-installs-damaged-snapshot](bugs/intact-replica-installs-damaged-snapshot.md): A returning intact replica overwrote its files with a damaged snapshot.
- [intermediate-authority-refused](bugs/intermediate-authority-refused.md): A dedicated intermediate authority could not be trusted alone (fixed).
- [interrupt-drops-async-stream-batch](bugs/interrupt-drops-async-stream-batch.md): After Ctrl-C, an asyncio stream could omit a batch and end without an error (fixed).
- [interrupt-drops-sync-stream-record](bugs/interrupt-drops-sync-stream-record.md): An interrupted `scan_stream` could skip the first record of a page (fixed).
- [interrupted-delivery-strands-calls](bugs/interrupted-delivery-strands-calls.md): A `KeyboardInterrupt` left asyncio calls pending forever (fixed).
- [interrupted-drain-overrides-cancel](bugs/interrupted-drain-overrides-cancel.md): An interrupted `node drain` undid a later `node drain --cancel`.
- [interrupted-first-starts-block-node](bugs/interrupted-first-starts-block-node.md): Two crashes during a node's first starts left a directory that it refused.
- [interrupted-recovery-lists-no-range](bugs/interrupted-recovery-lists-no-range.md): An interrupted forced recovery and its repetition printed no range.
- [interrupted-repair-lists-no-range](bugs/interrupted-repair-lists-no-range.md): An interrupted `repair` lost its list of changes.
- [interrupted-retention-outranks-logged](bugs/interrupted-retention-outranks-logged.md): An interrupted `config set retention` overrode a later period that only the logs had.
- [interrupted-retention-overrides-later](bugs/interrupted-retention-overrides-later.md): An interrupted `config set retention` overrode a later one.
- [interrupted-verifies-livelock](bugs/interrupted-verifies-livelock.md): Interrupted `verify` runs continue on the servers and livelock later ones.
- [isolated-founder-strands-group](bugs/isolated-founder-strands-group.md): A 35 s partition of a joining node left its new group without a quorum for good.
- [isolated-node-approves-stop-and-dead](bugs/isolated-node-approves-stop-and-dead.md): A restarted, cut-off node approved `safe-to-stop` and `remove --dead` for a whole group.
- [joined-conditions-return-wrong-rows](bugs/joined-conditions-return-wrong-rows.md): Two conditions in one `--where` were read as one (fixed).
- [joined-erasures-drop-lost-records](bugs/joined-erasures-drop-lost-records.md): Many erasures removed lost records from later backup points (fixed).
- [joined-hosts-outlive-dead-nodes](bugs/joined-hosts-outlive-dead-nodes.md): Hosts that joined a cut-off pair took its replicas, and served them after the forced recovery (fixed).
- [joining-node-accepts-revoked-certificate](bugs/joining-node-accepts-revoked-certificate.md): A new node executed the put of a revoked certificate.
- [k10-foreign-seed](bugs/k10-foreign-seed.md): A new client bound itself to a foreign cluster if the correct seeds were late.
- [k11-cloned-node-splits-group](bugs/k11-cloned-node-splits-group.md): Two processes with one node id both voted (fixed).
- [k12-damaged-last-batch](bugs/k12-damaged-last-batch.md): Damage to the last log batch passes for a torn write, but loses no write (not a bug).
- [k13-compact-hour](bugs/k13-compact-hour.md): The error for the time `2027010806` advised an option that files it under 2034.
- [k13-formula-round-trip](bugs/k13-formula-round-trip.md): A CSV export and import changed values that resemble formulas.
- [k13-stray-quotes](bugs/k13-stray-quotes.md): Two stray quotes merged all rows between them.
- [k15-partial-import-status](bugs/k15-partial-import-status.md): Exit status 3 followed a partial import or restore.
- [k21-partial-partition-fails-writes](bugs/k21-partial-partition-fails-writes.md): Writes spent their timeout although one path to the leader worked.
- [k24-detach-crash-untested](bugs/k24-detach-crash-untested.md): The fix of a crash in `pthread_detach` had no test.
- [k25-paused-stream-memory](bugs/k25-paused-stream-memory.md): A paused stream of small records holds ten times its page size.
- [k27-small-disk-cycles-replicas](bugs/k27-small-disk-cycles-replicas.md): A node with a small disk lost and regained replicas in a cycle.
- [k29-simultaneous-start-recovers-slowly](bugs/k29-simultaneous-start-recovers-slowly.md): Writes stay slow for seconds after thousands of idle clients resume at once.
- [k29-weakened-tests](bugs/k29-weakened-tests.md): Two tests had lost their strict case.
- [k3-empty-volumes-lose-writes](bugs/k3-empty-volumes-lose-writes.md): Nodes that booted without their volumes took over, and the returning volumes lost writes.
- [k30-library-soname](bugs/k30-library-soname.md): A program built for an earlier librpstore loaded a later one and crashed.
- [k31-late-relief](bugs/k31-late-relief.md): Placement moved one more range although the load only alternated between two spread routes.
- [k31-old-checkpoint-probe](bugs/k31-old-checkpoint-probe.md): The audit's `old-checkpoint` scenario sometimes missed its probe.
- [k31-unconfirmed-relay](bugs/k31-unconfirmed-relay.md): A leader assigned a stopped node as a relay although others had answered.
- [k32-blind-checker](bugs/k32-blind-checker.md): After a quorum loss, the simulator and the audit accepted the loss of any write.
- [k4-repair-discards-learner-copy](bugs/k4-repair-discards-learner-copy.md): `repair` recreated a range that a running learner stored.
- [k4-survivor-names-no-dead-node](bugs/k4-survivor-names-no-dead-node.md): The only replica of a group could not be recovered if its log named no dead node.
- [k5-missing-group-at-upgrade](bugs/k5-missing-group-at-upgrade.md): A stale replica served a range whose directory was absent on the two others.
- [k5-missing-wal-at-upgrade](bugs/k5-missing-wal-at-upgrade.md): The first start after an upgrade and a reboot can miss that the newest log file is absent (fixed).
- [k8-evicted-node-tombstone](bugs/k8-evicted-node-tombstone.md): Gossip forgot a departed node, whose disk could then return as a second owner.
- [key-column-value](bugs/key-column-value.md): `--key-column value` dropped the other of two columns.
- [kill-in-witness-update-marks-loss](bugs/kill-in-witness-update-marks-loss.md): A kill between two stores marked an intact replica.
- [killed-start-unverifies-node](bugs/killed-start-unverifies-node.md): A kill during the first sync of a start made every replica unverified.
- [large-batch-delays-others](bugs/large-batch-delays-others.md): A large HTTP batch for an unavailable range delays other large requests.
- [large-lost-writes-block-others](bugs/large-lost-writes-block-others.md): Large writes to a lost range made the same client's healthy writes fail as `overloaded`.
- [large-part-empty-backup](bugs/large-part-empty-backup.md): `backup` with a large `--part-size` wrote empty parts and exited 0.
- [large-value-deposes-leader](bugs/large-value-deposes-leader.md): On links of 30 Mbit/s, a put of 1 MiB deposed every leader.
- [large-value-scans-memory](bugs/large-value-scans-memory.md): Concurrent scans of 1 MiB records exceeded `--memory-limit`.
- [late-reply-unverifies-restarted-node](bugs/late-reply-unverifies-restarted-node.md): A killed process's late reply unverified its successor.
- [late-scan-blames-cluster](bugs/late-scan-blames-cluster.md): A scan that the read budget admitted late ended as `unavailable` in a healthy cluster.
- [latency-table-stops](bugs/latency-table-stops.md): The dashboard's latency table stopped after a restart of its node.
- [limited-total-ignores-time-zone](bugs/limited-total-ignores-time-zone.md): The total of a limited result used UTC.
- [link-changes-its-day](bugs/link-changes-its-day.md): A dashboard link to 06:00-09:00 showed another day after midnight.
- [list-only-removes-node](bugs/list-only-removes-node.md): `node-remove` with `list_only` drained and removed the node.
- [live-view-keeps-cutoff](bugs/live-view-keeps-cutoff.md): The live view ignored old times for good once it had dropped rows.
- [live-view-shows-partial-result](bugs/live-view-shows-partial-result.md): The live view showed and saved a partial result.
- [live-view-sticks-on-large-values](bugs/live-view-sticks-on-large-values.md): The live view stayed at "the result exceeds 32MiB".
- [load-fails-retention-check](bugs/load-fails-retention-check.md): Under write load, a retention that expired nothing was refused.
- [loaded-bucket-is-not-listed-as-busy](bugs/loaded-bucket-is-not-listed-as-busy.md): The busiest ranges omitted buckets that received only blocks (fixed).
- [loaded-run-infers-whole-table](bugs/loaded-run-infers-whole-table.md): An estimate guarded an assertion that would stop all replicas.
- [local-start-joins-other-cluster](bugs/local-start-joins-other-cluster.md): A failed `local start` joined the cluster that held its ports.
- [local-stop-counts-logs](bugs/local-stop-counts-logs.md): `local stop` left nodes running if a log file had been deleted.
- [logged-retention-overrides-later](bugs/logged-retention-overrides-later.md): A change that only the logs had overrode a later, acknowledged retention.
- [long-timeout-sends-inserts-twice](bugs/long-timeout-sends-inserts-twice.md): With a timeout of four minutes or more, every insert after an erasure was sent twice.
- [longer-retention-refused-in-outage](bugs/longer-retention-refused-in-outage.md): While a range was unavailable, a longer retention was refused.
- [lost-founder-leaves-stuck-group](bugs/lost-founder-leaves-stuck-group.md): A node that was lost while it founded a group left it without a quorum.
- [lost-interval-hides-erasure](bugs/lost-interval-hides-erasure.md): A backup chain missed an erasure that followed a repair (fixed).
- [lost-key-fails-shared-lookup](bugs/lost-key-fails-shared-lookup.md): The look-up of a lost key failed the writes that shared it.
- [lost-publication-hides-range](bugs/lost-publication-hides-range.md): A range could not be found for up to 60 s after a lost publication.
- [lost-range-blocks-former-owner](bugs/lost-range-blocks-former-owner.md): Writes to a lost range failed the same client's writes to the range's former owner.
- [lost-range-blocks-healthy-writes](bugs/lost-range-blocks-healthy-writes.md): A write to a lost range blocked the same client's writes to healthy ranges.
- [lost-thread-blocks-recovery](bugs/lost-thread-blocks-recovery.md): The lost event loop of a running node could not be declared dead.
- [many-versions-exceed-frame](bugs/many-versions-exceed-frame.md): The reply for a key with many large stored versions exceeded a frame.
- [merge-erases-records-that-copy-expired](bugs/merge-erases-records-that-copy-expired.md): `restore --base --overwrite` erased records that the copy had only expired.
- [merge-fails-on-damaged-base](bugs/merge-fails-on-damaged-base.md): A merge restored nothing if the recovery's survivor had a damaged block.
- [merge-runbook-skips-readable-copy](bugs/merge-runbook-skips-readable-copy.md): The merge exited with 0 although another dead disk could read the missing records.
- [merge-undoes-later-erasures](bugs/merge-undoes-later-erasures.md): `restore --base` brought back erased keys, and the runbook skipped a recovery's writes (fixed).
- [merge-undoes-uncommitted-base-writes](bugs/merge-undoes-uncommitted-base-writes.md): `restore --base` undid writes that only the base had logged.
- [merged-groups-read-as-numbers](bugs/merged-groups-read-as-numbers.md): Groups of a column with numbers and equal strings were repeated and out of order (fixed).
- [missing-state-directory](bugs/missing-state-directory.md): A replica without its empty state directory was neither repaired nor replaced.
- [missing-thread-directory](bugs/missing-thread-directory.md): A node started without its `thread-N` directory.
- [moved-keys-wait-for-unavailable-group](bugs/moved-keys-wait-for-unavailable-group.md): Writes to available ranges failed with their former group.
- [moved-seed-blocks-new-clients](bugs/moved-seed-blocks-new-clients.md): A new client with two seeds fails after one of them has changed its address (fixed).
- [multiline-cell-lines-become-records](bugs/multiline-cell-lines-become-records.md): `--skip-invalid` stored the lines of a valid quoted cell as records.
- [new-commands-fail-on-old-seed](bugs/new-commands-fail-on-old-seed.md): In a mixed cluster, new operator commands failed at random.
- [new-threads-join-other-cluster](bugs/new-threads-join-other-cluster.md): New event loops joined another cluster at outdated `--join` addresses.
- [new-writer-downloads-index](bugs/new-writer-downloads-index.md): A new writer of 20 routes downloads 619 KB of index to find 3 KB of descriptors.
- [newest-first-sorts-by-key](bugs/newest-first-sorts-by-key.md): "Newest first" gave the last keys of several routes.
- [next-page-exceeds-header-limit](bugs/next-page-exceeds-header-limit.md): An HTTP scan returned a `next` that every node refused (fixed).
- [night-after-clock-change](bugs/night-after-clock-change.md): A night from 22:00 to 02:00 was refused on the day of a clock change.
- [ninth-restart-reports-lost-writes](bugs/ninth-restart-reports-lost-writes.md): From the ninth restart on, increments reported lost writes (fixed).
- [number-constant-matches-no-number](bugs/number-constant-matches-no-number.md): `kg>.5` matched no JSON number, and every CSV cell (fixed).
- [numeric-bound-omits-text-cells](bugs/numeric-bound-omits-text-cells.md): `due>=2027` omitted every cell that is no number (fixed).
- [observer-repeats-repaired-rollback](bugs/observer-repeats-repaired-rollback.md): `node confirm-disks` refuses a replica that has caught up after a rollback.
- [old-addresses-exhaust-timeout](bugs/old-addresses-exhaust-timeout.md): A client spent its timeout on the old addresses of running nodes.
- [old-client-mixes-condition-rules](bugs/old-client-mixes-condition-rules.md): A client of 0.7.0 got another count from each run of one condition (fixed).
- [old-disk-confirms-resumed-leader](bugs/old-disk-confirms-resumed-leader.md): A forced recovery listed no range if a rolled-back voter answered beside a resumed leader.
- [old-disk-repeats-forced-recovery](bugs/old-disk-repeats-forced-recovery.md): One old disk repeated an earlier forced recovery, and replaced the healthy group.
- [old-loop-id-kills-moved-node](bugs/old-loop-id-kills-moved-node.md): The id of a replaced event loop named its whole node after a change of address.
- [old-loop-id-kills-stopped-node](bugs/old-loop-id-kills-stopped-node.md): The id of a replaced event loop declared its whole stopped node dead.
- [old-node-joins-during-finalize](bugs/old-node-joins-during-finalize.md): An old node could join between the last check and the publication.
- [old-pause-disables-failover](bugs/old-pause-disables-failover.md): After one node's pause had ended, a client's write timed out in the next fault.
- [old-release-destroys-upgraded-directory](bugs/old-release-destroys-upgraded-directory.md): 0.5.0 started on a directory of 0.6.0 and deleted its segment files.
- [old-seed-skips-copy-check](bugs/old-seed-skips-copy-check.md): `node remove` released the only retained copy if its seed ran 0.7.0 (fixed).
- [old-seed-skips-powered-off-check](bugs/old-seed-skips-powered-off-check.md): A seed of 0.7.0 accepted a forced recovery without `--powered-off`.
- [old-write-blocks-group](bugs/old-write-blocks-group.md): One old write blocked all of a client's later writes to its group.
- [one-down-node-withholds-ranges](bugs/one-down-node-withholds-ranges.md): One down node keeps every recovered range withheld (fixed).
- [one-node-tls-fails-scans](bugs/one-node-tls-fails-scans.md): With TLS, one node with the wrong authority or clock fails every large scan.
- [one-process-counts-as-mass-failure](bugs/one-process-counts-as-mass-failure.md): With several threads, one lost node of four counted as a mass failure.
- [one-way-cut-fails-write](bugs/one-way-cut-fails-write.md): A write without an image spent its timeout at one node that could not reach the leader.
- [only-seed-answers-no-read](bugs/only-seed-answers-no-read.md): A new client failed its reads if its only seed had a hung disk.
- [opening-leader-blocks-group](bugs/opening-leader-blocks-group.md): A replica whose state never opened won an election and kept the leadership.
- [ordinary-row-taken-for-export](bugs/ordinary-row-taken-for-export.md): The import rewrote ordinary rows that it took for an export.
- [outdated-fallback-hides-missing-records](bugs/outdated-fallback-hides-missing-records.md): An outdated `--fallback` made the damage runbook skip the backup.
- [outdated-lease-quorum-skips-powered-off](bugs/outdated-lease-quorum-skips-powered-off.md): A forced recovery trusted an outdated lease quorum.
- [overlapping-changes-splice-records](bugs/overlapping-changes-splice-records.md): Overlapping `changes` runs exported a key with another record's value (fixed).
- [overlapping-run-replaces-complete-point](bugs/overlapping-run-replaces-complete-point.md): A concurrent run withdrew a point that had been reported complete (fixed).
- [oversized-body-reset](bugs/oversized-body-reset.md): An HTTP body over 8 MiB gets a connection reset instead of status 400.
- [owner-omits-siblings](bugs/owner-omits-siblings.md): A client learned one half of a spread tail, and missed on the other seconds later.
- [package-deletes-previous-library](bugs/package-deletes-previous-library.md): Upgrading the package deleted the library of existing C++ programs (fixed).
- [padded-header-repeat-keeps-spaces](bugs/padded-header-repeat-keeps-spaces.md): Rows below a padded second header kept their padding.
- [page-without-column-fails](bugs/page-without-column-fails.md): Paging with `columns` stopped at a page that lacked one (fixed).
- [parity-rewrite-fills-disk](bugs/parity-rewrite-fills-disk.md): Adding parity to older files used up the disk reserve (fixed).
- [partial-cut-outlasts-write](bugs/partial-cut-outlasts-write.md): A write spent its timeout while one node had one-way cuts.
- [partial-cut-strands-committed-handoff](bugs/partial-cut-strands-committed-handoff.md): A moved range had no owner while the source's leader was partly cut off.
- [passphrase-key-hangs-node](bugs/passphrase-key-hangs-node.md): A renewed `tls.key` with a passphrase hangs a running node.
- [paused-dead-removal](bugs/paused-dead-removal.md): `node remove --dead` declared nodes dead after its caller had given up.
- [paused-learner-deletes-intact-copy](bugs/paused-learner-deletes-intact-copy.md): A learner that stalled during a forced recovery deleted the only intact copy.
- [paused-loop-escapes-node-commands](bugs/paused-loop-escapes-node-commands.md): Node commands acted on only some event loops of a process.
- [paused-repair-creates-second-owner](bugs/paused-repair-creates-second-owner.md): A paused `repair` resumed and created a second owner.
- [paused-retention-outranks-longer](bugs/paused-retention-outranks-longer.md): A paused `config set retention` overrode a later, longer period.
- [paused-stream-dead-values](bugs/paused-stream-dead-values.md): A paused asyncio stream held 60 MiB in a range with overwritten values.
- [paused-upload-lands-late](bugs/paused-upload-lands-late.md): A node that was paused during an HTTP upload executed the expired write.
- [pending-migration-blocks-reboot](bugs/pending-migration-blocks-reboot.md): A node that was upgraded on a full disk refused to start after a reboot.
- [piped-import-withholds-rows](bugs/piped-import-withholds-rows.md): Rows of an open pipe waited for more input, and a signal discarded them (fixed).
- [pipeline-signal-stores-cut-row](bugs/pipeline-signal-stores-cut-row.md): Ctrl-C on a pipeline stored a cut row, or lost complete ones (fixed).
- [plain-dead-removal-discards-intact-copy](bugs/plain-dead-removal-discards-intact-copy.md): Plain `node remove --dead` discarded the last intact copy.
- [points-share-one-time](bugs/points-share-one-time.md): Several points had one time, so only the last could be restored (fixed).
- [prepared-target-blocks-available-range](bugs/prepared-target-blocks-available-range.md): The survivor of a handoff's target refused writes that the source could serve.
- [previous-address-binds-foreign-cluster](bugs/previous-address-binds-foreign-cluster.md): One foreign seed won if its cluster had once had another seed's address.
- [previous-release-restores-first-point](bugs/previous-release-restores-first-point.md): The root of a chain looked like a complete plain backup (fixed).
- [proxy-blocks-dashboard](bugs/proxy-blocks-dashboard.md): The dashboard did not load through a reverse proxy with a host name (fixed).
- [python-call-ignores-sigint](bugs/python-call-ignores-sigint.md): Ctrl-C did not end a blocked Python call before its timeout (fixed).
- [python-changes-omit-timeless-keys](bugs/python-changes-omit-timeless-keys.md): Python's `read_changes("R17")` omitted the keys without a time (fixed).
- [python-columns-all-is-null](bugs/python-columns-all-is-null.md): In Python and C++, `columns="all"` returned one column of nulls (fixed).
- [python-constant-becomes-other-text](bugs/python-constant-becomes-other-text.md): An enum, a flag or a `bytearray` in a `Condition` selected other records (fixed).
- [python-huge-arguments](bugs/python-huge-arguments.md): `timeout=inf` and `limit=2**64` raised errors that are no `rpstore.Error`.
- [python-query-cannot-be-stopped](bugs/python-query-cannot-be-stopped.md): Nothing stopped a Python `query` (fixed).
- [python-tls-crash-at-exit](bugs/python-tls-crash-at-exit.md): A Python program with an active TLS client could crash at exit (fixed).
- [queued-upload-lands-late](bugs/queued-upload-lands-late.md): A write that waited for HTTP memory ran long after its caller had closed.
- [racing-chain-hides-plain-backup](bugs/racing-chain-hides-plain-backup.md): A killed run made a concurrent plain backup unrestorable (fixed).
- [range-alert-silent-after-restart](bugs/range-alert-silent-after-restart.md): `RpstoreRangeUnavailable` stayed silent after a restart of all nodes.
- [read-only-rebuild-confirmation](bugs/read-only-rebuild-confirmation.md): A node ignored a `rebuild-inventory` that root had created (fixed).
- [read-overload-sustains-itself](bugs/read-overload-sustains-itself.md): An open-loop read overload outlasts the handoffs that relieve it.
- [read-position-misses-refused-range](bugs/read-position-misses-refused-range.md): A read position did not cover the refused part of a scattered range (fixed).
- [reads-exceed-memory-limit](bugs/reads-exceed-memory-limit.md): HTTP reads of values that expand in JSON exceeded `--memory-limit`.
- [reads-stall-on-removed-nodes](bugs/reads-stall-on-removed-nodes.md): Reads time out in a healthy cluster when the cached replicas are gone.
- [readyz-between-fetches](bugs/readyz-between-fetches.md): `/readyz` succeeded between a voter's failed attempts to fetch its replica.
- [readyz-while-behind](bugs/readyz-while-behind.md): `/readyz` is 200 while a replica is far behind.
- [readyz-without-replica](bugs/readyz-without-replica.md): `/readyz` succeeded while the node was still fetching a replica.
- [recovered-group-keeps-old-cutoff](bugs/recovered-group-keeps-old-cutoff.md): A recovered group briefly refuses old keys although retention is none.
- [recovery-deadlock-newer-former-member](bugs/recovery-deadlock-newer-former-member.md): A forced recovery never ended although two replicas ran.
- [recovery-discards-newer-learner](bugs/recovery-discards-newer-learner.md): A forced recovery preferred a stale voter to a learner that held every write.
- [recovery-doubles-a-host](bugs/recovery-doubles-a-host.md): A recovered group acknowledged writes with two replicas in one process.
- [recovery-drops-last-copy](bugs/recovery-drops-last-copy.md): A failed copy was never repeated, and a missed replica's retired copy was freed (fixed).
- [recovery-list-is-cut](bugs/recovery-list-is-cut.md): A forced recovery lost writes outside the ranges that it listed.
- [recovery-messages-assume-finalized](bugs/recovery-messages-assume-finalized.md): Two steps of a forced recovery misled the operator during an upgrade (fixed).
- [recovery-reverts-retention](bugs/recovery-reverts-retention.md): A forced recovery brought back an earlier retention, which erased the recovered records.
- [recovery-skips-group-with-departed-voters](bugs/recovery-skips-group-with-departed-voters.md): A forced recovery exited with 0 and skipped a group whose survivor knew only former members.
- [refused-increment-converts-plain-backup](bugs/refused-increment-converts-plain-backup.md): A refused increment turned a plain backup into a chain (fixed).
- [reimport-renames-value-columns](bugs/reimport-renames-value-columns.md): Each export and import added `value.` to some columns.
- [reissued-authority-stops-nodes](bugs/reissued-authority-stops-nodes.md): All nodes stopped when a renewed authority's earlier certificate expired.
- [relay-misses-new-leader-of-moved-key](bugs/relay-misses-new-leader-of-moved-key.md): A relay kept waiting for a paused leader if the key of its look-up had moved (fixed).
- [relief-costs-a-redirect-per-range](bugs/relief-costs-a-redirect-per-range.md): a congested node keeps its requests after it has handed off their ranges.
- [remove-discards-retained-copy](bugs/remove-discards-retained-copy.md): `node remove` released the node with the only copy of acknowledged writes.
- [remove-ignores-kept-replica](bugs/remove-ignores-kept-replica.md): `node remove` succeeded for the node with the only other copy of a sole survivor.
- [remove-precedes-published-retirement](bugs/remove-precedes-published-retirement.md): `node remove` returned before a retirement was published, and a restart left that group without a quorum.
- [remove-unknown-groups](bugs/remove-unknown-groups.md): `node remove` returned 0 while its nodes held every replica of a group.
- [removed-learner-becomes-voter](bugs/removed-learner-becomes-voter.md): `node remove` returned 0 for a node that then became a voter.
- [removed-node-rejoins-with-threads](bugs/removed-node-rejoins-with-threads.md): A removed node took replicas again after a restart with more threads.
- [removed-nodes-block-reboot](bugs/removed-nodes-block-reboot.md): Two earlier removals kept all ranges withheld after a survivor's reboot.
- [removed-nominee-is-not-awaited](bugs/removed-nominee-is-not-awaited.md): A stale group took the ranges of a removed node that a forced recovery had nominated.
- [reopened-leader-overwrites-insert](bugs/reopened-leader-overwrites-insert.md): A leader that reopened its store let an insert overwrite an acknowledged one.
- [repair-discards-staged-copy](bugs/repair-discards-staged-copy.md): `repair` deleted the last records of a lost range with an incomplete staged copy.
- [repair-needs-surviving-group](bugs/repair-needs-surviving-group.md): `repair` never succeeded if no group had a replica left.
- [repair-omits-lost-source](bugs/repair-omits-lost-source.md): `repair` did not say that the source of a staged copy was lost.
- [repair-onto-full-disk](bugs/repair-onto-full-disk.md): A rebuild or a drain moved replicas onto a full disk, and every write was then refused.
- [repair-restarts-retention-cutoff](bugs/repair-restarts-retention-cutoff.md): A recreated range kept and accepted expired records.
- [repair-skips-power-off-check](bugs/repair-skips-power-off-check.md): `repair` declares former nodes dead without the check that they are powered off.
- [repeated-generation-reuses-terms](bugs/repeated-generation-reuses-terms.md): Replicas differed silently if a confirmed old disk predated an earlier `confirm-disks` (fixed).
- [repeated-hour-is-ambiguous](bugs/repeated-hour-is-ambiguous.md): The dashboard showed the repeated hour of a clock change twice.
- [repeated-midnight-splits-day](bugs/repeated-midnight-splits-day.md): `--interval` miscounted where a clock change repeats the start of an interval (fixed).
- [repeated-retention-outranks-later](bugs/repeated-retention-outranks-later.md): A repeated, unconfirmed retention overrode a later, longer one.
- [repeated-retention-outranks-logged](bugs/repeated-retention-outranks-logged.md): A repeated `config set retention` deleted records without `--accept-data-loss`.
- [repeated-retention-outranks-stalled-longer](bugs/repeated-retention-outranks-stalled-longer.md): A paused change overrode a longer period that had succeeded.
- [replaced-leader-hides-stall](bugs/replaced-leader-hides-stall.md): A write was resent to one paused node if the cached leader's address had a new node.
- [replaced-machines-outvote-cluster](bugs/replaced-machines-outvote-cluster.md): Once as many machines were lost as were running, a power loss no longer healed.
- [reserve-read-budget-aborts](bugs/reserve-read-budget-aborts.md): `ReserveReadBudget` aborted in the callback of `QueryStreamAsync` (fixed).
- [restart-drops-unwritten-copy](bugs/restart-drops-unwritten-copy.md): A restart loses a retained copy that the disk has refused.
- [restart-hides-learner-from-recovery](bugs/restart-hides-learner-from-recovery.md): After a restart of all nodes, the runbook missed a learner's only copy.
- [restart-recounts-lost-hosts](bugs/restart-recounts-lost-hosts.md): A restart counted rebuilt hosts for the lease again, so a safe rolling restart stopped the cluster.
- [restart-sample-misses-majority](bugs/restart-sample-misses-majority.md): After a restart with one zone down, some groups waited indefinitely although most hosts ran.
- [restarted-seed-misses-successor](bugs/restarted-seed-misses-successor.md): A survivor that had just restarted recovered its groups without asking a node that joined in its absence.
- [restore-needs-write-access](bugs/restore-needs-write-access.md): A backup could not be restored or verified from read-only storage.
- [restore-revives-erased-after-loss](bugs/restore-revives-erased-after-loss.md): A restore brought back erased keys after a loss, and exited with 0 (fixed).
- [restore-step-changes-healthy-ranges](bugs/restore-step-changes-healthy-ranges.md): The last step of the forced recovery's runbook changed healthy ranges.
- [resumed-leader-approves-retention](bugs/resumed-leader-approves-retention.md): A shorter retention deleted records without `--accept-data-loss`.
- [resumed-leader-hides-lost-range](bugs/resumed-leader-hides-lost-range.md): A forced recovery from a leader that had just resumed listed no range.
- [resumed-leader-wins-recovery](bugs/resumed-leader-wins-recovery.md): A forced recovery nominated a stale leader that had just resumed.
- [resumed-restore-hides-skipped](bugs/resumed-restore-hides-skipped.md): A resumed restore exited 0, and no run reported the records that it had not stored.
- [retention-change-not-applied](bugs/retention-change-not-applied.md): `config set retention` succeeded although no group had applied it.
- [retention-changes-share-version](bugs/retention-changes-share-version.md): After a change by a fast clock, two later changes got the same version.
- [retention-guard-bypass](bugs/retention-guard-bypass.md): A restarted node that knew no group accepted a destructive retention.
- [retention-lags-after-leader-change](bugs/retention-lags-after-leader-change.md): Each change of leader delayed expiry further.
- [retention-setting-lost-on-full-disks](bugs/retention-setting-lost-on-full-disks.md): A retention that was set on full disks reverted at the restart.
- [retention-years-omit-leap-days](bugs/retention-years-omit-leap-days.md): `retention 5y` expired records up to two days before their fifth anniversary (fixed).
- [retirement-deletes-last-copy](bugs/retirement-deletes-last-copy.md): A returning node deleted the last copy of a range whose former group has retired (fixed).
- [returning-node-counts-drained-hosts](bugs/returning-node-counts-drained-hosts.md): A node that had missed the drain of its peers never got a lease again.
- [reverse-paging-repeats-records](bugs/reverse-paging-repeats-records.md): Paging as the manual said omitted records in reverse (fixed).
- [reversion-before-finalize-drops-backed-up-records](bugs/reversion-before-finalize-drops-backed-up-records.md): A reversion to copies from before `upgrade finalize` went unnoticed (fixed).
- [reverted-group-hides-changes](bugs/reverted-group-hides-changes.md): After all disks of a group were reverted, a window missed new writes.
- [revoke-foreign-certificate](bugs/revoke-foreign-certificate.md): `cert revoke` confirmed a certificate of another authority (fixed).
- [rollback-list-omits-public-urls](bugs/rollback-list-omits-public-urls.md): The steps for going back omitted a new option.
- [rotated-addresses-fail-requests](bugs/rotated-addresses-fail-requests.md): Open clients timed out after all nodes had restarted at each other's addresses.
- [route-check-skips-groups](bugs/route-check-skips-groups.md): A writer of several groups checked the members of only some.
- [route-interval-keeps-unselected-blocks](bugs/route-interval-keeps-unselected-blocks.md): A scan of a route interval holds every record that it skipped.
- [route-interval-transfers-history](bugs/route-interval-transfers-history.md): A scan of the last minute of all routes transfers their history.
- [route-list-scans-depose-leaders](bugs/route-list-scans-depose-leaders.md): Concurrent scans of long route lists depose leaders and fail other clients' inserts.
- [route-order](bugs/route-order.md): Key bounds over several routes omitted or included routes with `-`, `.` or a space (fixed).
- [route-trim-selects-other-route](bugs/route-trim-selects-other-route.md): A route that ends in a no-break space selected another route.
- [rows-above-header-are-dropped](bugs/rows-above-header-are-dropped.md): `import` discarded valid rows above the header.
- [s3-expired-token-reads-as-damage](bugs/s3-expired-token-reads-as-damage.md): An expired token made intact points look damaged (fixed).
- [safe-stop-ends-leases](bugs/safe-stop-ends-leases.md): A stop that `safe-to-stop` approved ended the leases of the remaining nodes for good (fixed).
- [safe-to-stop-ignores-cut-link](bugs/safe-to-stop-ignores-cut-link.md): `safe-to-stop` approved a leader whose followers could not reach each other.
- [salvage-contains-refused-insert](bugs/salvage-contains-refused-insert.md): `salvage` stored an insert that the cluster had refused.
- [salvage-ignores-missing-directory](bugs/salvage-ignores-missing-directory.md): `salvage` exited with 0 although a group's directory or an event loop's files were missing.
- [salvage-merge-revives-erased-keys](bugs/salvage-merge-revives-erased-keys.md): The merge inserts a key that the cluster wrote and erased again.
- [salvage-misses-damaged-commit-times](bugs/salvage-misses-damaged-commit-times.md): `salvage` found no damage in a commit time column.
- [salvage-needs-symbolic-links](bugs/salvage-needs-symbolic-links.md): `salvage` reported intact copies as corrupt if `--output` had no symbolic links.
- [saturated-nodes-exchange-leaderships](bugs/saturated-nodes-exchange-leaderships.md): equally saturated nodes transfer leaderships.
- [scan-ignores-failed-close](bugs/scan-ignores-failed-close.md): `scan > FILE` exited with 0 after an error that only `close` reports (fixed).
- [scan-misses-sustain-collapse](bugs/scan-misses-sustain-collapse.md): After a pause of 3 s, most scans fail for over a minute at a load that succeeded before it.
- [scan-parts-exceed-frame](bugs/scan-parts-exceed-frame.md): A scan's reply exceeded a frame if its parts had large versions or long bounds.
- [scrubber-rate-divided](bugs/scrubber-rate-divided.md): The scrubber ran at a sixth of its rate if one group had a node's data.
- [scrubber-reads-page-cache](bugs/scrubber-reads-page-cache.md): The scrubber checked the page cache, and missed damage on the disk.
- [scrubber-skips-unreferenced-bytes](bugs/scrubber-skips-unreferenced-bytes.md): The scrubber missed damage that makes a snapshot fail.
- [search-limit-hides-ownerless-keys](bugs/search-limit-hides-ownerless-keys.md): Keys without an owner raised no alert in a large file.
- [searches-are-not-cancelled](bugs/searches-are-not-cancelled.md): Abandoned dashboard searches delayed later requests.
- [second-header-swaps-columns](bugs/second-header-swaps-columns.md): A second header with one renamed column was read as a row.
- [second-recovery-reuses-generation](bugs/second-recovery-reuses-generation.md): A second forced recovery reused a generation, and `repair` then created a second owner.
- [seed-name-first-address](bugs/seed-name-first-address.md): A name with several addresses never gets past a machine that is off.
- [seed-spelling-blocks-failover](bugs/seed-spelling-blocks-failover.md): A client with correct seeds failed while one was down, if it spelled them differently.
- [separator-count-overflow](bugs/separator-count-overflow.md): A value with thousands of separators overflowed a signed counter.
- [sharded-restore-of-expired-succeeds](bugs/sharded-restore-of-expired-succeeds.md): `restore --shard` exited with 0 although every record had expired (fixed).
- [shared-witness](bugs/shared-witness.md): Two copies of a data directory on one machine share a witness (fixed).
- [shrink-fails-idle-clients](bugs/shrink-fails-idle-clients.md): After a large shrink, an idle client's first read can spend its timeout on powered-off machines.
- [sighup-ends-node](bugs/sighup-ends-node.md): SIGHUP ended a node, and systemd would not restart it.
- [signal-discards-rows-after-stray-quote](bugs/signal-discards-rows-after-stray-quote.md): A signal discarded the rows after a stray quote.
- [signal-handler-write-is-overwritten](bugs/signal-handler-write-is-overwritten.md): An interrupted Python write overwrote the signal handler's later write (fixed).
- [skewed-cursor-refused-by-previous-release](bugs/skewed-cursor-refused-by-previous-release.md): 0.7.0 refused the cursor of a reader whose clock was behind (fixed).
- [skip-invalid-hides-wrong-cluster](bugs/skip-invalid-hides-wrong-cluster.md): `import --skip-invalid` exited 0 with nothing stored if the cluster id was wrong.
- [slow-chunked-upload-closed](bugs/slow-chunked-upload-closed.md): A chunked HTTP upload was cut off after 30 s despite progress (fixed).
- [slow-client-clock-no-failover](bugs/slow-client-clock-no-failover.md): A client's wrong clock disabled the failover of its first write.
- [slow-clock-at-init-delays-expiry](bugs/slow-clock-at-init-delays-expiry.md): One clock that is behind during `init --retention` delayed expiry.
- [slow-clock-hides-backup-points](bugs/slow-clock-hides-backup-points.md): One backup with a slow clock made the earlier points unreachable (fixed).
- [slow-group-takes-credits](bugs/slow-group-takes-credits.md): Batches for a slow group starved another group of the same leader.
- [slow-http-download-truncated](bugs/slow-http-download-truncated.md): An HTTP response that was making progress was cut off after status 200 (fixed).
- [slow-joiner-evicts-healthy-voters](bugs/slow-joiner-evicts-healthy-voters.md): Balancing replaced a healthy voter by a node with a slow disk.
- [slow-link-prevents-election](bugs/slow-link-prevents-election.md): Two survivors never kept a leader at a round trip of 500 ms.
- [slow-link-reads-fail](bugs/slow-link-reads-fail.md): On a slow client link, duplicate requests made reads fail.
- [slow-name-never-connects](bugs/slow-name-never-connects.md): A name with several addresses never connected if a connection took over 900 ms.
- [slow-nodes-multiply-lookups](bugs/slow-nodes-multiply-lookups.md): At a round trip of 200 ms, a new client's insert causes 32 forwards.
- [slow-query-consumers-block-reads](bugs/slow-query-consumers-block-reads.md): Four slow `QueryStreamAsync` consumers failed the client's other scans (fixed).
- [slow-recovery-after-partition](bugs/slow-recovery-after-partition.md): A busy cluster failed writes for over 6 s after a partition had healed.
- [slow-run-replaces-newer-point](bugs/slow-run-replaces-newer-point.md): A slow backup became the newest point, without the records of later ones (fixed).
- [slow-spare-blocks-rebuilds](bugs/slow-spare-blocks-rebuilds.md): One spare node with slow log syncs, or without room, blocked the rebuilds of a lost node.
- [slow-syncs-depose-leader](bugs/slow-syncs-depose-leader.md): With three equally slow disks the leader resigned again and again.
- [small-buckets-memory](bugs/small-buckets-memory.md): Bucket metadata was outside the memory budget.
- [small-node-stalls-recovery](bugs/small-node-stalls-recovery.md): A forced recovery never finished if the added node had fewer threads than the survivor.
- [small-node-with-threads-blocks-rebuilds](bugs/small-node-with-threads-blocks-rebuilds.md): A node with many event loops and little space blocked rebuilds that others had room for.
- [snapshot-exceeds-frame](bugs/snapshot-exceeds-frame.md): A group whose checkpoint exceeded 32 MiB could never rebuild a replica.
- [snapshot-open-timeout-slow-link](bugs/snapshot-open-timeout-slow-link.md): A replica was never rebuilt if its manifest took over a second to transfer.
- [stale-download-error](bugs/stale-download-error.md): "The download failed" stayed on the dashboard.
- [stale-replica-revives-group](bugs/stale-replica-revives-group.md): A long-replaced node revived its groups on two former members.
- [stale-routes-replace-contacts](bugs/stale-routes-replace-contacts.md): In an outage, a client replaced its live contacts with departed nodes.
- [status-hides-ownerless-ranges](bugs/status-hides-ownerless-ranges.md): `status` reported a healthy cluster while ranges had no owner.
- [status-lists-moved-ranges-as-unavailable](bugs/status-lists-moved-ranges-as-unavailable.md): `status` listed available ranges as unavailable.
- [stop-after-drain-expires-leases](bugs/stop-after-drain-expires-leases.md): Stopping two drained nodes of a cluster of three left active ones without leases.
- [stop-after-drain-orphans-group](bugs/stop-after-drain-orphans-group.md): Stopping nodes when `node drain` or `node remove` returned orphaned a group.
- [stop-token-ignored-before-binding](bugs/stop-token-ignored-before-binding.md): A stopped scan of a new client waited for its timeout.
- [stopped-loop-keeps-read-budget](bugs/stopped-loop-keeps-read-budget.md): An event loop that was stopped but not closed held an `AsyncClient`'s read budget.
- [stream-close-deadlocks-in-handler](bugs/stream-close-deadlocks-in-handler.md): `close()` of a stream deadlocked in a signal handler (fixed).
- [stream-memory-dead-values](bugs/stream-memory-dead-values.md): `scan_stream` holds the blocks of overwritten values.
- [stream-timeout-unspecified](bugs/stream-timeout-unspecified.md): Scans of the command line and HTTP outlasted their timeout.
- [streamed-export-nests-late-columns](bugs/streamed-export-nests-late-columns.md): Members after the first 64 MiB of an export matched no condition after its import.
- [surrogate-hides-record](bugs/surrogate-hides-record.md): A filter omitted records with half an emoji in any member (fixed).
- [survivor-reboot-revives-erased-keys](bugs/survivor-reboot-revives-erased-keys.md): After a lossless `node remove --dead`, a survivor's reboot made backups revive erased keys.
- [survivor-restart-forces-recovery](bugs/survivor-restart-forces-recovery.md): After a lossless `node remove --dead`, a survivor's process restart started a forced recovery.
- [suspended-expiry-blocks-shrink](bugs/suspended-expiry-blocks-shrink.md): A drain of many nodes does not finish while groups have suspended their expiry.
- [suspended-gateway-writes-after-deadline](bugs/suspended-gateway-writes-after-deadline.md): A resumed gateway executed puts after their `deadline`.
- [suspended-leader-admits-late-put](bugs/suspended-leader-admits-late-put.md): A leader that kept its term through a suspension admitted expired writes.
- [suspended-node-looks-healthy](bugs/suspended-node-looks-healthy.md): A node that had stopped its replicas passed for healthy, and blocked later rebuilds.
- [sys-exit-abandons-async-writes](bugs/sys-exit-abandons-async-writes.md): `sys.exit(0)` inside `async with AsyncClient` abandoned the started writes (fixed).
- [test-ports-collide](bugs/test-ports-collide.md): Parallel tests could take each other's ports.
- [thread-limit-abort](bugs/thread-limit-abort.md): A large scan aborts the application if a decode thread cannot start.
- [three-nodes-scan-serially](bugs/three-nodes-scan-serially.md): On three nodes, a new client's scan of thousands of buckets timed out.
- [three-of-four-wait-after-restart](bugs/three-of-four-wait-after-restart.md): With one machine of four off, a restart of the other three stopped all service.
- [ticket-key-outlives-revocation](bugs/ticket-key-outlives-revocation.md): A revoked node's ticket key has effects beyond its three minutes (fixed).
- [tied-seeds-wait-for-silent-one](bugs/tied-seeds-wait-for-silent-one.md): A new TLS client failed although two of its seeds agreed (fixed).
- [time-condition-misses-member](bugs/time-condition-misses-member.md): A condition on `time` selected the wrong records if their keys had no time (fixed).
- [time-condition-omits-iso-forms](bugs/time-condition-omits-iso-forms.md): A condition on `time` omitted members in two forms of ISO 8601 (fixed).
- [time-of-day-bound](bugs/time-of-day-bound.md): `--since 06:00` with a future `--until` started today.
- [time-range-read-as-offset](bugs/time-range-read-as-offset.md): `--since 06:00-09:00` selected everything from 15:00 UTC on (fixed).
- [time-zone-memory-leak](bugs/time-zone-memory-leak.md): Each distinct `time_zone` of an HTTP scan stayed in memory.
- [tls-abort-at-exit](bugs/tls-abort-at-exit.md): A global C++ client with TLS aborts at exit.
- [tls-failover-tries-each-silent-loop](bugs/tls-failover-tries-each-silent-loop.md): A client asked one event loop of a paused process after another.
- [tls-foreign-node-no-failover](bugs/tls-foreign-node-no-failover.md): With TLS, a foreign node at a dead leader's address fails an open writer for good.
- [tls-fork-hang](bugs/tls-fork-hang.md): With TLS, a new client in a forked child sometimes hangs.
- [tls-handshake-never-times-out](bugs/tls-handshake-never-times-out.md): With TLS, a node that hung and was then power-cycled stayed unreachable for two minutes.
- [tls-zone-fails-scans](bugs/tls-zone-fails-scans.md): Two nodes of one zone with a wrong authority failed large scans.
- [total-outage-no-critical-alert](bugs/total-outage-no-critical-alert.md): No critical alert fired while all nodes were down.
- [truncated-pipe](bugs/truncated-pipe.md): Input that is cut inside a CSV row's last cell silently stored a wrong record (fixed).
- [unavailable-range-blocks-others](bugs/unavailable-range-blocks-others.md): HTTP requests for an unavailable range stalled and failed those for healthy ranges.
- [unbound-client-ignores-write-bound](bugs/unbound-client-ignores-write-bound.md): A client that had not reached its cluster held any amount of pending writes.
- [unconfirmed-mark-stays-with-address](bugs/unconfirmed-mark-stays-with-address.md): A node that started without its volume counted as confirmed at another address.
- [unconfirmed-retention-is-overridden](bugs/unconfirmed-retention-is-overridden.md): After a restart on full disks, a shorter period passed for a longer one.
- [unequal-threads-no-rebuild](bugs/unequal-threads-no-rebuild.md): With very unequal `--threads`, a lost node's replicas are never rebuilt.
- [unknown-column-in-large-result](bugs/unknown-column-in-large-result.md): A misspelled `--columns` name gave an empty column in a result over 64 MiB.
- [unknown-group-column-succeeds](bugs/unknown-group-column-succeeds.md): `scan` reported no unknown column in `--group-by` or in a condition (fixed).
- [unknown-kind-erases-range](bugs/unknown-kind-erases-range.md): A mutation of kind 3 in a batch erased a range.
- [unreachable-seed-reads-as-overload](bugs/unreachable-seed-reads-as-overload.md): A write to an unreachable seed ended as `overloaded`.
- [unreadable-disk-never-replaced](bugs/unreadable-disk-never-replaced.md): A replica that its own disk could not repair never moved to a spare node.
- [unreadable-output-splices-change](bugs/unreadable-output-splices-change.md): `changes` joined a change to an incomplete line of a file that it could not read (fixed).
- [unsent-write-is-outcome-unknown](bugs/unsent-write-is-outcome-unknown.md): Writes of many revoked clients end as `outcome_unknown`.
- [untimed-keys-in-time-queries](bugs/untimed-keys-in-time-queries.md): A query by time selected keys that have no time.
- [upgrade-full-disk](bugs/upgrade-full-disk.md): The first start after an upgrade from 0.4.0 failed on a full disk.
- [upgrade-truncates-certificate-chain](bugs/upgrade-truncates-certificate-chain.md): A process sent its chain only up to the first trusted authority.
- [uppercase-month-is-minutes](bugs/uppercase-month-is-minutes.md): `erase-range --until "6M ago"` meant six minutes.
- [vector-subtraction-overflows](bugs/vector-subtraction-overflows.md): The AVX2 digit kernel had a signed overflow (fixed).
- [verify-missing-report](bugs/verify-missing-report.md): `verify` crashed its node when a replica outside the route stood in for a silent member.
- [waiting-node-stores-other-cluster](bugs/waiting-node-stores-other-cluster.md): A node whose `--join` named one cluster held replicas of another (fixed).
- [wal-damage-no-alert](bugs/wal-damage-no-alert.md): Damage in the log was counted by no metric.
- [wal-keeps-disk-full](bugs/wal-keeps-disk-full.md): Free log files kept a small disk full.
- [wide-group-by-exceeds-memory-limit](bugs/wide-group-by-exceeds-memory-limit.md): One HTTP request with many `group_by` columns took a gigabyte (fixed).
- [wide-scans-fail-healthy-reads](bugs/wide-scans-fail-healthy-reads.md): Scans that span a lost and a healthy range made reads of the healthy one fail.
- [wide-text-is-cut](bugs/wide-text-is-cut.md): The dashboard cut or collapsed cells without a sign.
- [withheld-range-skips-retention-check](bugs/withheld-range-skips-retention-check.md): A retention deleted the records of a withheld range without `--accept-data-loss`.
- [write-during-retention-check](bugs/write-during-retention-check.md): The check of a shorter retention missed concurrent writes.
- [write-forwarded-to-paused-leader-waits](bugs/write-forwarded-to-paused-leader-waits.md): A write waited 2.5 s if the follower that had forwarded it was elected.
- [writer-misses-new-addresses](bugs/writer-misses-new-addresses.md): A busy writer never learns its followers' new addresses.
- [year-interval-starts-in-december](bugs/year-interval-starts-in-december.md): `--interval 1y` counted the last days of December with the next year (fixed).
- [yearless-date-erases-history](bugs/yearless-date-erases-history.md): The time of day of a date without a year was read as its year (fixed).
- [zone-lease-warning-missing](bugs/zone-lease-warning-missing.md): `status` omitted `zone_needed_for_leases` while it listed lost or drained nodes.
- [zone-outage-blocks-spread](bugs/zone-outage-blocks-spread.md): No range moved or spread while one of three zones was down.
