# The independent audit

## Problem

The simulator and the chaos test share one checker, and the chaos test uses only the C++ client. A
mistake in that checker, or in the Python, HTTP or command-line layer, would pass both. The audit has
its own clients and checker, written from the documented guarantees without reading `src/workload`.
It shares only the process harness.

## The checker

A scan counts as one read of every key in its range that anyone ever wrote, present or absent. One
linearizability check per key then covers lost writes, stale reads, gaps and resurrected records.

| Option | Verdict |
|---|---|
| One writer per key, and a comparison with its last acknowledged write | Rejected on paper: it never races two inserts, or a retry against another client's write |
| General search, with unknown writes pending forever | Rejected on paper: a run has about 1,000 unknown writes, and each on a hot key doubles its states |
| A sweep in which unread unknown writes become two counters (erasures, stores) | Chosen. Such writes are interchangeable once started, so the result is exact |

Three things show that it can fail:

- It rejects 19 kinds of altered history, and a real history with one record removed.
- It agrees with an exhaustive search over all orders on 10,000 random histories of five operations.
- With the `planted` build on real processes, one or two faults exposed each of four bugs:

| Planted bug | Scenario | Result |
|---|---|---|
| `trust_old_disk` | `rollback` | `verify` never passed; 255 keys not linearizable |
| `skip_read_barrier` | `partition` | 781 keys not linearizable |
| `handoff_skips_delta` | `kill` | 10 keys not linearizable |
| `refusal_after_unanswered_attempt` | `kill-all`, `pause-quorum` | 20 reads of refused writes |

A rollback of a random node proves little, because the other two replicas have the data. The
scenario therefore kills the third replica first, and pauses the leader before the old disk returns.

## Findings

| Found by | Fault | Fix |
|---|---|---|
| Running | `verify` kept waiting (its timeout is an hour) after it had found damage. The repaired replica came from a snapshot past the hash entry and never had that hash. A restart or a replacement had the same effect | A replica reports that it has not started the hash, and its group is hashed again under a new id |
| Reading | `ENOSPC` from the directory sync after a checkpoint's rename read as "the old checkpoint remains", so the new one's files could be deleted | It is an I/O error, which stops the process |
| Reading | After a crash between creating a group's directory and syncing its parent, recovery never synced the parent | Recovery syncs it. There is no test: the simulated disk creates directories atomically |
| Reading | The server accepted range erasure bounds of any size, and the deduplication table keeps sizes in 16 bits. The client never sends them | They are refused |

Short reads and writes, `EINTR`, a failed WAL sync, and the division of socket errors into refusals
and unknown outcomes were correct as written.

Two holes were documented instead of closed. The witness vouches only for the WAL, so an old
checkpoint file beside a current WAL that holds nothing of that group would start verified. A virtual
machine restored with its memory restores its witness too. The first was closed later; see
[verified-quorum.md](verified-quorum.md#one-old-file).

## Runs

No completed run had a violation. The first attempt of seed 2 stopped on the `verify` fault, and that
of seed 1 on the SIGHUP below. In seeds 4 and 5 the load was stopped after about 190 of 300 s, to free
the machine.

| Seed | Cluster | Operations |
|---|---|---|
| 1 | 5 nodes, `scatter`, 4 KiB | 274,592 |
| 2 | 5 nodes, `balanced`, 4 KiB | 148,250 |
| 3 | 4 nodes of 2 threads, `scatter`, 32 KiB, `image` addressing | 166,850 |
| 4 | 6 nodes, `scatter`, 4 KiB | 361,951 |
| 5 | 4 nodes, `balanced`, 64 KiB | 402,787 |
| 6 | 5 nodes, `scatter`, 16 KiB, `broadcast` addressing | 159,992 |
| 7001, 7002 | Commit 16f76f8 | 359,303 |

## Second audit: leader reads, relays and forced recovery

A second model, which wrote none of the product, extended the audit after the read and write paths were
redesigned. The existing scenarios passed (103,985 operations), but nothing showed which paths they reached,
and none had a hot group, a full disk or a recovery from one replica.

| Evidence of coverage | Verdict |
|---|---|
| Prometheus counters | Rejected: they end with a killed process, and most paths have none |
| Probes, logged with `SPDLOG_LEVEL=trace` | Chosen. They survive SIGKILL. A `client.*` probe in a server's log comes from its HTTP API, and every HTTP request is recorded |

An accepted data loss is one more write to each key of the printed ranges. It sets the key to a value that
the next observation chooses. So a key may roll back once, within the recovery, and never again.

### Finding: the list of affected ranges was incomplete

In seed 9108 (`force-stale`, commit 49137b0), three keys lost four seconds of acknowledged writes in a
range that `node remove --dead --accept-data-loss` had not listed. An operator would not have restored it.

The survivor restarts at its checkpoints, so its groups list buckets that overlap those of other groups.
The list was a map keyed by the low bound, and one such bucket replaced another. It is now a multimap;
`ForcedRecoveryTest.RemovalListsBucketsThatShareALowBound` failed before that change.

Reading showed a second way to the same result: an unavailable group that is not at risk can list a range
that it has handed to a group at risk, which hides the gap. If any group is at risk, the command now lists
every unavailable range. That case was not reproduced. The list may name too much, which costs only a
repeated import.

### Runs of the second audit

| Seeds | Commit | Result |
|---|---|---|
| 8001, 8011-8017 | 4419c0a, with the probes | No violation in 618,000 operations |
| 9101, 9107 | 49137b0 | No violation in 274,810 operations |
| 9108 | 49137b0 | The finding above. Seeds 9102-9105 were stopped unchecked, to audit the fix |
| 9201-9210 | 1851a63 | No wrong answer in 770,254 operations; 1 of 47,014 requests failed with one node down |

The last runs competed with the simulator's seeds: tasks waited for a CPU 91% of the time. In seed 9205 one
request with the default timeout failed while one node was down; its history was deleted before anyone read it.

The first attempt of seed 9201 timed out waiting for five healthy reports in a row after `cut-links`. In
those two minutes each node's log had 56 to 79 gaps of 0.3 to 1 s, longer than an election timeout. 97% of the
Python requests with the default timeout succeeded, and the last status was healthy. Starvation is the likely
cause, but was not proved. Its 89,527 recorded operations have no violation.

The second attempt passed all 28 scenarios, and failed the rule `read_back_failed`: one of three concurrent
final scans, each by a new client, timed out in a healthy cluster. The machine was still overloaded. Whether
a scan of 6,700 buckets with an empty image is also that slow on an idle machine was not measured. A third
attempt, with scheduling priority over the other jobs, passed: 340,236 operations.

### Planted bugs

| Planted bug | Scenarios and load | Keys not linearizable |
|---|---|---|
| `skip_term_check` | `isolate-leaders` | 9 |
| `barrier_ignores_unapplied` | `kill-followers`, `pause-followers` | 11 |
| `skip_deduplication` | The three relay faults | 6 and 4 in two runs |
| `drop_tombstones_early` | `kill` with `--bulk-records 60000` | 258; `verify` had not passed after a minute |
| `recovery_ignores_claims` | `force-stale` | 50 |

In the first `skip_deduplication` run `verify` never passed either. Its output was not logged then, and the
cause was not traced.

## Mistakes in the audit itself

- A paused server died of SIGHUP: the launching shell had exited and orphaned a process group with a
  stopped member. Start a background run with `setsid`.
- A recorder missed SIGTERM while its main thread waited on a lock. It now polls for a file.
- Keys just above a hot tail were meant to share its relays. `balanced` moved them away within a second,
  after 26 relayed HTTP writes; only the probes showed it. Seven clients now write among the tail's own keys.
- With more writers on one key, the check of a 224,000-operation history had not ended after 146 s of CPU
  time: it visited every subset of the pending writes. Of writes with the same effect, it now tries only the
  one that ends first, and it compares budgets only between otherwise equal states.

## Rolling upgrade

Local clusters were upgraded node by node from 3586ef3 (wire version 1) to 3471221, with 128 KiB buckets:
three nodes under `balanced` and five under `scatter`, one run each. A benchmark of each version ran
throughout, at 1,500 inserts and 30 scans a second, and then read everything back. No request failed, no
answer was wrong, and `verify` passed. A forced recovery in a mixed cluster was not tried; the old nodes
do not know its log entries.

## Third audit: lost groups, write buffers, streams and restores

A third model, which wrote none of the product, compared the list of guarantees with the other pages and
the audit with the changes since 5b5372e.

| Gap | Change |
|---|---|
| Four promises of other pages were not listed | Guarantees 20 to 23, and the `drain` scenario |
| A request that failed with one node down was only counted, so its run passed and its logs were deleted | The rule `failed_with_one_node_down`, which includes requests in flight. Recorders log every error message |
| The hot tail was neither scanned nor read back | It now is |
| No recorded client made a store busy enough to buffer its overwrites | `--wide-records`: bursts of puts, erasures and range erasures on 100 keys with 8 KB values, then 3 s of reads |
| A scan rarely spanned two batches, and a failed stream's records were discarded | Scans of 24 MB; `kill-pair` and `pause-pair`. A failed stream counts as a scan with a limit |
| A backup had one part | Parts of 64 KiB. The restore loses its quorum and is resumed |
| No group lost all three replicas | `lose-group` |

Four bugs were planted in an uncommitted build, one run each:

| Bug | Result |
|---|---|
| An HTTP scan that fails after its first batch returns 200 | 2,677 keys not linearizable |
| A flush prefers a leaf's record to the buffered one | `verify` failed; 795 keys not linearizable, 788 of them from the new bursts |
| Concatenating two memtables drops a write buffer | `verify` failed; 12 keys not linearizable |
| A failed restore names the last part in flight instead of the first | Missed at first, probably because the leader survived and committed those parts later. With the leader killed, the resumed restore failed |

### Finding: three removed nodes revived their group

In the first run of `lose-group` (seed 10002), the removed nodes restarted behind a partition and served
15 s old values of four keys to HTTP, Python and the command line. Restart confirmation refused them, but three
unverified replicas were a quorum without it. Since 3a3c847 an unconfirmed replica starts no election.

That was not enough. At 9a70eaa, seeds 11011 and 11012 had 12,012 and 295 keys that were not linearizable, because
the confirmation itself succeeded. It counts the hosts in the node's saved view, which was written every 5 s, and
three nodes had joined about 2 s before the kill. The removed nodes were three of three or four hosts that they
knew, although only three of six or seven in the cluster. There were two changes:

- A small cluster saves its view at once (9354dc6). That replaced a first reaction, a 7 s wait in the scenario.
- The precondition of a forced recovery is stricter: three or more removed nodes must be powered off or emptied.
  **This narrows the guarantee.** No node can know of replacements that join after it stopped, so three of five
  that are removed from what has become a cluster of eight would still revive their group. That case was
  found by reading, and not run.

### Finding: `repair` left ranges without an owner

In seed 10010 (9a70eaa), `repair` recreated 49 ranges and skipped 12 for good, without a reason in its output. A
source still had a handoff open that covered them, and whose target was lost. Since 0d74aaa `repair` abandons such
a handoff. The audit now logs the command's errors.

### Runs of the third audit

| Seeds | Source | Result |
|---|---|---|
| 10001, 10003, 10004 | Development builds | No violation in 303,430 operations |
| 10002 | A development build | Wrong answers; the first finding |
| 10005-10009 | With the planted bugs | See above |
| 10011, 10012, 11001-11010 | 9a70eaa | No wrong answer in 2,216,769 operations. With one node down, 1 of 289,737 requests failed: a range erasure ended as `outcome_unknown`, then a documented exception. 284a439 removed it, and so did the checker |
| 10010 | 9a70eaa | `repair` never succeeded; the second finding. Its history could not be checked, since the listed ranges were not saved |
| 11011, 11012 | 9a70eaa | Wrong answers; the first finding |
| 12001-12006, 12009, 12011, 12012; 11011, 11012, 13001-13003 | 0d74aaa; 9354dc6 | No wrong answer in 2,787,709 operations, but see the mistakes below. 12011 and 12012 had the 7 s wait |
| 11011, 11012, and eight of 14001-14010 | 40ecdda | No violation in 1,697,166 operations; see `docs/reference/guarantees.md` |

A seed does not fix the timing of real processes, so the last runs of 11011 and 11012 need not have removed
the same nodes as the failed ones.

### Mistakes in this audit

- **Fourteen runs had almost no handoffs.** The host's disk had fallen below 5% free, so every node counted as
  low on space, and only five of the runs missed a coverage probe. Under `scatter` a handoff is now an
  expected probe; also compare the summary's `handoffs` with `splits`.
- In seed 13002 the new rule reported 67 `disk_full` refusals. They came within a second of the disk's report of free
  space and before the next kill: `full-disk` ended before the documented 3 s had passed. It now waits for them.

## Fourth audit: the order of overwrites, and replaced disks

A fourth model, which wrote none of the product, compared the audit with the changes since 77c267b.

| Gap | Change |
|---|---|
| No batch repeated a key, and linearizability treats a batch's mutations as concurrent | Batches of six mutations on two new keys, and the rule `batch_out_of_order` |
| No import ran, although `--overwrite` now pipelines its batches | `import` and `import-outage`. A whole import counts as one batch |
| No disk returned after the running nodes had forgotten its group | `replace-disks` |
| A run that timed out lost its listed ranges, so its history could not be checked | They are saved beside the histories |

Dividing a batch's interval among its mutations would have needed no new rule, but is unsound: another client may
read any intermediate value at any time during the batch. The rule instead replays the batch, and checks its
statuses and the reads that began after it. It applies to keys that only one batch wrote.

Two bugs were planted in uncommitted builds, one run each. Only the new rule reported them.

| Bug | Seed | Keys out of order |
|---|---|---|
| An import does not wait for an earlier batch with the same key | 20021 | 1,367 |
| The client of the HTTP API sends a batch in reverse | 20022 | 8 |

### Finding: removed nodes published a forgotten group

In the first three runs of `replace-disks`, the old disks served nothing and their nodes exited, as documented. But
they first gossiped the route of their group. The other nodes had restarted and forgotten that route, so `repair` had not
withdrawn it. `status` then reported one or two unavailable groups, and `verify` failed, until a second `repair`.
Since e531b30 a node ignores the routes that a dead node sends. The scenario failed in 3 of 5 executions before
that, and in none of 5 after it.

In seed 21013, `status` also listed three unavailable ranges, all of keys from the last second. They were probably in a
handoff, since `status` looks for gaps only while a route is unavailable. That run's logs were deleted before this was checked.

### Finding by reading: a retried put could overtake a later line

An import retries a put of unknown outcome as a new mutation. A delayed copy of the old one is refused only because the
client's low-water mark has passed it. With pipelining, another pending batch could hold the mark below the first retry, whose
delayed copy could then overwrite a later line. Since 237d89c a retry waits for the other batches. The race was not
reproduced, and has no test.

### Runs of the fourth audit

| Seeds | Source | Result |
|---|---|---|
| 20001, 20002, 20004, 20007, 20011 | 4f8ad6d, with the earlier scenarios | No violation in 384,562 operations |
| 20014, 20015 | 4f8ad6d | No violation in 445,514 operations. Their first attempts stopped on a `NameError` in the new scenarios |
| 20013 | 4f8ad6d | Never healed; the first finding. No wrong answer in 207,130 operations, if any key may have rolled back once during the recovery: the listed ranges were not saved |
| 20016 | 4f8ad6d | Healed only after a manual second `repair`; the same finding. No wrong answer in 244,946 operations |
| 21013 | 2e2753b | Never healed; the same finding. Its history was not checked. The other runs in progress (21001, 21002, 21005, 21015) were stopped unchecked, to audit the fix |
| 22001-22016 | e531b30 | No violation in 2,454,423 operations; see `docs/reference/guarantees.md` |

## Fifth audit: pushed IAMs, page handover and failover

A fifth model, which wrote none of the product, audited d004afd with the unchanged recorder and checker. The changes
since 73ceb91 add no guarantee, but they add paths on which one could fail, and statements in other pages. The recorded
clients reached most of those paths. Uncommitted scenarios (seeds 23021-23029) tried the others.

| New behaviour | Evidence |
|---|---|
| Pushed IAMs | 930,024 probes in seeds 23001-23016, not counting 23014; `rpstore_pushed_iams_total` rises |
| Index pages are handed over, or fetched from another holder | 3,861 splits, 278 merges and 3,615 fetches in the same runs |
| Leaderships are shed; a broken relay is replaced at once | 385 and 9 probes |
| A client that cannot reach the leader writes through a follower | Seed 23022 cut that link three times for 6 s, and 0 of 16,219 requests failed. Forwards fell again within 4 to 6 s |
| Pipelined writes share packets. No recorded client has 64 pending requests | Seed 23022: two benchmarks with `--writers 1 --pipeline 512` and a killed node; 192,970 inserts, no error, and a complete read-back. This is the benchmark's own checker |
| JSON is escaped eight bytes at a time. Recorded values need no escapes | 30,000 random records with quotes, control characters and invalid UTF-8 came back equal through HTTP and `scan --format jsonl` |
| Old clients work with new nodes. `upgrade` has no old Python client | Seeds 23021 (from 77c267b) and 23023 (from e531b30), with `scatter` and 4 KiB buckets, gave one recorder the old wheel and ran a benchmark of each version. 0 of 59,610 requests failed with one node down, and no insert of a benchmark did |
| Benchmark reports of version 1 are still read | The new binary resumed both old reports, and read every record back |
| `status` lists the ranges of a forgotten group | It did in seeds 23025, 23027 and 23029 |

Not checked: fairness among the clients of a saturated group, the thresholds of shedding and of relays, suspicion
by a group's leader, `repair` during a leadership transfer, and the absence of broadcasts while a page splits.

### Finding: a learner kept a lost group's route alive

In seed 23014 a node received a snapshot as a learner about 0.1 s before the group's three voters lost their disks.
`repair` ignored the learner, recreated the ranges and withdrew the route. But every replica publishes its route in
each round, so `status` reported an unavailable group until the run timed out after 120 s. No Python or command-line
request with the default timeout failed in the last 110 s of that wait.

In ce985f5 a replica stopped publishing a route whose voters are all dead. That was not enough: in seeds 23118 and 23131,
routes returned when the dead nodes' old disks reconnected. A second `repair` removed the one in 23131. By elimination they came
from replies to shared look-ups, so 4621b7d ignores such a route wherever it is published. None returned in ten executions,
two of which paused the voters as soon as a learner had its snapshot.

### Finding: a second forced recovery waited for removed nodes

At 4621b7d, seeds 23014 and 23202 timed out in their second `replace-disks`: the recovered ranges stayed withheld, because
"3 current or former nodes do not answer". Without the recording clients, 0.4.0 did the same in one of seven executions.

After a restart, a replica without a leader reports the route of its checkpoint, which can be a minute old. That route
still named the previous execution's replacements, which `node remove` had removed since. A forced recovery does not declare
dead the former nodes that an unavailable group waits for, and the confirmation tolerates only one such node.

`node remove` completes only when a node belongs to no group, so a removed node never holds the only copy, and no longer counts
as awaited. Ignoring every voter that the end of the log does not name would also work, but that entry may be uncommitted.
`RecoveryDoesNotWaitForRemovedNodesThatACheckpointStillNames` showed the same log line before the fix.

With the fix, all twelve further executions confirmed their ranges. One of them then hung in `node remove`: the only node that could
take the replicas held four leftovers of lost groups. Learners count towards the three replicas that a node receives at once,
and these would never be promoted. A learner without a leader no longer counts
(`LearnersOfLostGroupsDoNotBlockFurtherReplicas`). The leftovers themselves stay, since each may be the last copy of its records.

### Finding: the manual's advice lost data

The manual said to restore the old disks of nodes that had started empty. Seed 23025 did that for three nodes after 15 s,
and deleted the directories that they had used meanwhile. Those nodes had already founded one group and held two replicas
of another. Both groups stayed unavailable, with acknowledged writes in them. The manual now says to run `node remove` first.
With that step, seeds 23027 and 23029 lost nothing.

### Finding: `status` listed moving ranges as unavailable

After those three nodes were removed and stopped, 98 of 300 calls of `status` in seed 23029 listed a range although every
group was available; before, 0 of 200 did. With three nodes that do not report, `status` lists the gaps of one bucket
listing, and a range in a handoff can be such a gap. The new search for ownerless ranges excludes those, but the older one
did not. With ce985f5, 0 of 300 calls listed a range (seed 23129).

### Totals of the fifth audit

Results for the source of commit d004afd, with five one-thread nodes, `index` addressing and
`--max-fault-seconds 6`. Odd seeds used `scatter`, even ones `balanced`. Four runs at a time shared eight
cores of a busy machine. Each seed ran once.

| Run | Seeds | Operations | Records read | Violations |
|---|---|---|---|---|
| Defaults: 4 KiB buckets, 33 scenarios | 23001, 23002 | 862,569 | 9,797,746 | 0 |
| `--hot-rate 8000`, 4 MiB buckets, 10 scenarios | 23003, 23004 | 463,941 | 6,965,547 | 0 |
| `--wide-records --bulk-records 60000`, 4 MiB buckets, 9 scenarios | 23005, 23006 | 476,854 | 6,939,891 | 0 |
| `force-stale` | 23007, 23008 | 218,010 | 2,771,397 | 0 |
| `lose-group`, with six and seven nodes | 23011, 23012 | 127,901 | 1,186,819 | 0 |
| `replace-disks`, with six and seven nodes | 23013, 23014 | 486,221 | 8,086,870 | 0 |
| Upgrade from 0.2.0 (5b5372e), the second with `--hot-rate 8000` and 4 MiB buckets | 23009, 23010 | 265,704 | 3,123,885 | 0 |
| The same from 0.3.0 (77c267b) | 23015, 23016 | 331,725 | 5,605,925 | 0 |

Two of these runs failed without a wrong answer. Seed 23001 did not reach one expected protocol step. In seed 23014,
`status` kept reporting a lost group after `repair`, so the run ended before `verify` and the final scans.
Commit 4621b7d fixes that, and ran only `replace-disks`: five runs, with no wrong answer in 239,974 operations. Two of
them timed out in a second forced recovery, whose ranges stayed withheld while they waited for former nodes.

| Over these runs | Count |
|---|---|
| Operations (each mutation of a batch is one); of these, imported lines | 3,232,925; 120,000 |
| Scenarios executed | 174 |
| Succeeded without a quorum | 0 of 23,515 |
| Failed with one node down or draining (Python and command line, default timeout) | 0 of 443,963 |
| Splits; handoffs (without seed 23014, like the rows below) | 47,247; 33,638 |
| Relayed writes among the HTTP requests | 10,666 |
| Scans of over 10,000 records | 136 |
| Restores that were interrupted and resumed | 6 |
| Imports that met a fault; that failed without a quorum and were repeated | 4; 1 |
| Python streams that failed after delivering records | 1 |

### Runs of the fifth audit

| Seeds | Source | Result |
|---|---|---|
| 23002-23013, 23015, 23016 | d004afd | No violation in 2,443,153 operations |
| 23001 | d004afd | No violation in 421,198 operations, but `old-checkpoint` missed its probe. By the logs, the only checkpoint that had changed was that of a group which the node had just rejoined. Its old copy was a tombstone, so the node installed the snapshot again. The scenario should skip such files, and does not yet |
| 23014 | d004afd | Never healed; the first finding. No wrong answer in 368,574 operations |
| 23025 | d004afd | Never healed; the second finding. No wrong answer in 111,593 operations |
| 23021-23023, 23027, 23029 | d004afd | No violation in 523,121 operations |
| 23031 | d004afd | No violation in 152,995 operations. It was meant to reproduce 23014, but its learner's snapshot had term 1, and such a replica publishes no route |
| 23101, 23102, 23105, 23106, 23111, 23113, 23115, 23116 | ce985f5 | No violation in 1,555,178 operations; 0 of 217,656 requests failed with one node down. 23101 missed the same probe as 23001: the old checkpoint belonged to a deleted replica, and was reported as damaged. 23103, 23107, 23108 and 23112 were stopped unchecked, to audit the next fix |
| 23129, 23131, 23132 | ce985f5 | No violation in 208,748 operations. 23131 passed `verify` only after a manual second `repair` |
| 23118 | ce985f5 | Never healed; two routes returned. No wrong answer in 258,724 operations |
| 23118, 23201, 23231 | 4621b7d | No violation in 169,981 operations |
| 23014, 23202 | 4621b7d | `repair` never succeeded; see the open item. No wrong answer in 69,993 operations |

## Sixth audit: spread ranges, overload, addresses, files and retention

### Promises

The five main promises are guarantees 1 to 5 of `docs/reference/guarantees.md`, which names the rule for each of its 25. These were
new, or had no rule:

| Promise | Source | Rule | Scenario |
|---|---|---|---|
| Spreads and gathers change no answer: limited, reversed and streamed scans, range erasures, backup, restore, drain | `buckets.md`, `scans.md` | All existing ones | `--spread` |
| A cool tail returns to one group | `placement.md` | Within five minutes | `gather` |
| An `overloaded` write is never stored | `load-control.md` | `refused_write_stored` | `overload` |
| A call returns within its timeout plus 100 ms | The design of load control | `timeout_exceeded` | All |
| Missing or unreadable files lose nothing, on any number of nodes | Fault model | `not_linearizable`; the cluster heals | Six |
| Clients follow a node to a new address | `membership.md` | `failed_with_one_node_down` | `change-address`, `swap-addresses` |
| A client stays with its cluster | `membership.md` | The same; the other cluster stays empty | `foreign-seed`, `foreign-node` |
| Retention erases and refuses exactly the expired keys, from the return of `config set` on | `operations.md` | `expired_key_accepted`, `retained_key_refused`, `not_linearizable` | `retention` |
| A backup of 0.4.0 restores whole | Guarantee 19 | Checked as a scan | `upgrade` |
| An acknowledged write survives power loss | Guarantee 1 | `not_linearizable` | Ten virtual machines |

Reading the audit found no use of the product's checker, and four blind spots: no rule for deadlines; the hot load was
unrecorded, so no checked scan crossed a hot tail; imported keys were never read again after later faults; and `upgrade` wrote no backup.

The deadline rule has to separate the library from the recorder, whose threads wait for the GIL and for a CPU. A larger allowance
would have hidden real overruns. Instead a thread of each recorder logs its own late wake-ups, and only those at a call's entry or
after its deadline are subtracted. So the rule cannot see an overrun while the recorder is stalled, and each report also prints the
longest raw excess.

Limited scans of a tail count as reads of every later key, which made the check of 1.1 million operations take over 150 s. It now skips a key's absence
before its first write, and later reads of a key's only value, and takes 78 s. Both are exact: the check still agrees with the exhaustive
search, and finds the same 20,580 keys in the record below.

### The new scenarios can fail

| Subject | Scenario | Result |
|---|---|---|
| 0.4.0 | `missing-files-all`, `unreadable-files` | Never healed: 10 of 10 groups unavailable, no bucket left |
| 0.4.0 | `change-address`, `swap-addresses` | 25 requests failed |
| 0.4.0 | `foreign-seed` | The other cluster stored records |
| 0.4.0 | `overload` | 23 calls late |
| a0eb1d1, with `fdatasync` of the WAL skipped for 8 s | Power loss of all ten machines | 20,580 keys not linearizable |

### Finding: a handoff delayed a shorter retention

In seed 8, `config set retention 1d12h` returned with no fault present, and a group kept returning and accepting two-day-old
records for 6 s, until the period was unset. As the target of a handoff it had adopted the setting's new version with its old cutoff.
Its leader and the command compared only versions. b44152d compares the cutoff too. No retained record was lost.

### Finding: a cool tail that kept moving was never gathered

In seed 15, a tail was still on two groups five minutes after its load had ended. Each leader timed the two cool minutes by
itself, and the balancer moved the siblings 18 times, so no timer expired. No answer was wrong.

With cool siblings kept in place (09dae59), the seed failed again: two of three were gathered, the scenario failed a leader, and the third
made no attempt in the remaining three minutes. Since 7659af1 followers keep the time too, and the seed passes. In the failed run, groups also changed
leaders up to 30 times a minute with no fault.

### Finding: concurrent streams could stop a client

In seed 109, one node's HTTP API answered no request for the last 45 s, while `status` was healthy. Three concurrent HTTP scans of 24 MB
reproduced it in 2 s, and the node reached 2 GB resident in 9 s with `--memory-limit 64MiB`. The client's I/O thread was in an endless loop. A
stream's deadline moves while it waits for the read budget, so each resumed stream found another ahead of it and queued again.
ae820e0 exempts a resumed scan from that order; the reproduction then completed 10,435 requests in 90 s.

The audit saw this by chance: it permits an HTTP request to fail, and one of two final scans chose that node. The read-back now sends 100 requests
to random nodes. A hang that a later restart ends would still pass.

### Mistakes in this audit

- Busy loops at nice 19 made no tail spread, because a node counts niced time as idle. They now use `SCHED_IDLE`. `scatter` never spreads.
- A key of the year 2100 was taken for the tail. A spread ends at a prefix, here `H0/21`, so the audit missed it.
- Seed 3 reported an `invalid_argument` of an HTTP scan. That is the documented limit of a fifth of `--memory-limit`, and the client now reads smaller pages.
- In the rehearsal of the power loss run, `timeout` also killed the recorder's commands, one of them an `erase-range` that took effect.
- Erasing the loaders' records took about two minutes with 4 KiB buckets. They now lie outside the range that clients scan whole.

### Runs before the last fix

The machine had a load of 30 to 85 on 32 cores. `--max-fault-seconds` was 5, and 2 for the upgrade.

| Seeds | Source | Run | Operations | Result |
|---|---|---|---|---|
| 1, 2 | d82a02a | Files; addresses | 68,927 | No violation |
| 3 | d82a02a | `retention`, `overload` | 617,773 | Only the HTTP limit above |
| 5 | 58c690c | Upgrade from 0.4.0, with its backup | 59,580 | No violation |
| 6 | 58c690c | All 45 default scenarios | 968,350 | No violation |
| 7 | 58c690c | 49 file faults, with wide and bulk records | 414,310 | No violation |
| 8 | 71c0422 | `retention`, addresses | 311,010 | The first finding: 309 keys, 45 accepted writes |
| 9, 11 | 71c0422 | Seven `replace-disks`, `lose-group`, `force-stale` | 301,305 | No violation, and no range stayed withheld |
| 10 | 71c0422 | Four `overload`, with 1,421,161 refusals | 1,902,054 | No violation |
| 13 | b44152d | Nine `retention` | 423,119 | No violation |
| 12 | adf4208 | Files and addresses, with two threads | 235,731 | No violation |
| 14, 16 | adf4208 | `--spread`, 16 scenarios | 814,207 | No violation |
| 15 | adf4208 | `gather`, nine nodes | 1,085,485 | The second finding, so no final read-back |
| 17 | adf4208 | Relays | 137,425 | No violation |
| 18 | 26d8f48 | `--spread` with forced recoveries and a full disk | 750,592 | No violation |
| 19 | 26d8f48 | `gather`, 32 MiB buckets | 1,290,202 | No violation. A leader's failure delayed the second gather by two minutes |
| | a0eb1d1 | Ten one-core virtual machines, 31 power losses in 5 minutes, 16 of them of all ten | 991,924 | No violation |
| 101, 102, 104-107, 110 | 09dae59 | The runs of the next section | 3,006,931 | No violation |
| 15 | 09dae59 | `gather` | 1,175,766 | The second finding again |
| 109 | 09dae59 | Wide and bulk records | 626,052 | The third finding |
| 201, 202, 204 | f9e963b | | | Stopped unchecked, to audit the next fix |
| 15, 301, 302, 304-307, 310 | 7659af1 | The runs of the next section, but for 109 | 4,009,764 | No violation |
| | 7659af1 | Ten virtual machines, 30 power losses, 15 of them of all ten; 288 spread buckets at the end | 1,148,580 | No violation |

### Totals of the sixth audit

Results for the source of 70b9ed8, after the last fix. Six runs at a time shared the machine, and each seed ran once.
The power loss run was not repeated: that fix changes only the client's read budget.

| Run | Seeds | Operations | Violations |
|---|---|---|---|
| 45 default scenarios with 4 KiB buckets, `scatter` and `balanced` | 401, 402 | 1,775,231 | 0 |
| `--spread`, six nodes, 16 scenarios | 404 | 612,921 | 0 |
| `gather`, nine nodes | 415 | 617,466 | 0 |
| Wide and bulk records, two threads, 8 scenarios | 109 | 531,764 | 0 |
| Upgrade from 0.4.0, with its backup | 405 | 65,744 | 0 |
| `--hot-rate 8000`, 7 scenarios | 406 | 77,637 | 0 |
| `replace-disks`, `lose-group`, `force-stale`, seven nodes | 407 | 114,719 | 0 |
| `retention` | 410 | 161,448 | 0 |
| All | | 3,956,930 | 0 |

No run missed a probe. None of 12,951 requests succeeded without a quorum, and none of 122,961 failed with one node down.
The longest excess over a timeout was 128 ms with the recorder's stalls, and under 100 ms without them.

## Seventh audit: log exchange, inventory and load control

This repeats the sixth audit with new seeds, on the source of 3dd69c0. Four runs at a time shared the machine, and each seed ran once.

| Run | Seeds | Operations | Violations |
|---|---|---|---|
| 45 default scenarios with 4 KiB buckets, `scatter` and `balanced` | 501, 502 | 1,856,648 | 0 |
| `--spread`, six nodes, 16 scenarios | 504 | 679,460 | 0 |
| `gather`, nine nodes | 515 | 510,638 | 0 |
| Wide and bulk records, two threads, 8 scenarios | 509 | 426,429 | 0 |
| Upgrade from 0.4.0, with its backup | 505 | 76,862 | 0 |
| `--hot-rate 8000`, 7 scenarios | 506 | 85,666 | 0 |
| `replace-disks`, `lose-group`, `force-stale`, seven nodes | 507 | 103,090 | 0 |
| `retention` | 510 | 146,970 | 0 |
| All | | 3,885,763 | 0 |

No run missed a probe. None of 11,350 requests succeeded without a quorum, and none of 103,393 failed with one node down.
The longest excess over a timeout was 244 ms with the recorder's stalls, and under 100 ms without them.

Followers now commit a silent leader's entries for reads, which is a new way to violate guarantees 2 and 3. They started 10,710 log
exchanges in these runs. No model in `spec/` has that step. No audit scenario damages the inventory; only the simulator does.

The power loss run on ten virtual machines was not repeated. Its last source is 7659af1, which has no log exchange.

### Review of the tests changed since f747fc0

| Change | Assessment |
|---|---|
| 195e7f5 sets `scatter` at `init` | As strict: only the set-up changes |
| `--buffer-memory` replaces small values of `--memory-limit` | As strict: the buffers have the same sizes |
| `test_unread_responses_delay_only_large_scans` has twice the memory and 3,000 records | As strict: it still requires status 429 |
| `DelayedReadsLimitTheRateOfCredits` allows 60 ms instead of 40 ms | Follows the period, which rose from 32 ms to 50 ms |
| `CallQueueTest` is rewritten | Follows the new mechanism, and counts started and refused calls |
| 191e765 replaces `DamagedInventoryTest` | Stricter for files that return. It drops one case: a node that has lost files permanently forms no quorum with a stale peer |

## Eighth audit: read barriers, one balancer, relays and asyncio

A model that wrote none of the product repeated the eight groups of runs with new seeds, on the source of 930611a. It added runs of reboots,
rollbacks, wipes, relays and spreads, whose code had changed. No recorded client used `AsyncClient`, so each mixed set now has two, and
the wide set one. They have the same rules for deadlines and failover as `Client`. Each has one pending call, so cancellations and bursts remain with `test_packages.py`.

**No real machines were available. The power loss run is still that of 7659af1**, which predates the log exchange and every change audited here.

Up to six runs shared 32 cores with a simulator sweep and the test suite, at a load of 65 to 125. Each seed ran once.

| Run | Seeds | Operations | Violations |
|---|---|---|---|
| 45 default scenarios with 4 KiB buckets, `scatter` and `balanced` | 601, 602 | 1,293,317 | 0 |
| Reboots, rollbacks, wipes, and paused and isolated leaders, `scatter` and `balanced` | 611, 613 | 738,057 | 1: a final scan timed out |
| `--spread`, six nodes; 16 scenarios with 4 MiB buckets, and five with 4 KiB | 604, 614 | 724,568 | 0 |
| `gather`, nine nodes; the second also `spread` and `restore-spread` | 615, 616 | 615,422 | 0 |
| Wide and bulk records, two threads, 8 scenarios | 609 | 118,278 | 0 |
| Upgrade from 0.4.0 (2de3c04), with its backup | 605 | 62,987 | 0 |
| `--hot-rate 8000`; the three relay scenarios, and six others | 606, 612 | 208,739 | 0 |
| `replace-disks`, `lose-group`, `force-stale`, seven and six nodes | 607, 608 | 146,169 | 0 |
| `retention` | 610 | 142,109 | 0 |
| All of 930611a | | 4,049,646 | 1 |
| b25cd5a with `--hot-rate 8000`: 33 relay faults and 35 others, five to nine nodes, one run with `--spread` | 621-624 | 646,948 | 0 |

b25cd5a landed during the audit, and changes one condition in a leader's choice of a relay. Only the last row ran on it.

No answer was wrong, and no run missed a probe. None of 17,491 requests succeeded without a quorum, and none of 161,706 failed with one node down.
The longest excess over a timeout was 575 ms with the recorder's stalls, and under 100 ms without them. `AsyncClient` sent 429,774 of
the operations, and followers started 41,721 log exchanges.

Three short rehearsals on feb80bf (seeds 600, 690 and 691; 251,935 operations) had no violation. Seed 600 missed the probe `client.scan_redirected`.
It lasted 20 s and had 11 handoffs; every `scatter` run above hit that probe.

### Seed 611: a new client's scan of 5,900 buckets timed out

The run failed with `read_back_failed`. With no fault present, the Python client's final scan ended as `unavailable` after its 5 s, with 23,019 of 70,463 records
received. It named the missing ranges and returned no record, so it broke no guarantee. The command line and HTTP, which have a timeout for each step, read
the range at the same time in 9.3 s and 6.1 s, and their records passed the check.

The machine had no idle CPU: the recorder was stalled for 1.9 s of those 5.2 s, and 100 HTTP gets took 6.1 s. To rule out a regression, copies of the run's data
directories were started with the audited build and with that of the seventh audit. Both ran at once, at a load of 120, and each scan used a new client.

| Build | Client | Time of five scans | CPU time of the servers |
|---|---|---|---|
| 930611a | Command line | 1.3 to 3.4 s | 0.7 to 1.8 s |
| 3dd69c0 | Command line | 2.1 to 4.0 s | 1.0 to 1.8 s |
| 930611a | Python | 2.3 to 3.4 s | |

The builds do not differ measurably. One such scan needed half of the timeout on that machine, and the read-back starts three clients at once. The scan was not timed on an idle machine.
The seed was not repeated, and the rule is unchanged.

### Review of the tests changed since 792be82

| Change | Assessment |
|---|---|
| 2016518: the simulated operator declares lost files | Follows the manual. It acts only on the node whose disk the seed damaged, and only on a message of an inventory rebuild. The history and the replicas are checked as before. A needless refusal by that one node would now pass a seed; `UnusableInventoryTest` still requires a start once the files are back |
| 99b72c9 removes six tests of leader selection | `DecisionTest` had successors for four. None checked that equal leader counts, or an excess within the noise, move no leadership. 3d92391 restores both, each with a case that must transfer |
| 191e765 had dropped the case of permanently lost files | 99a7fa4 restores it as `DeclaredLossTest`, for checkpoints and the WAL, with an intact and a damaged inventory. It now also requires `unavailable` and a failed write. It passes |
| 0ba5394 replaces `DelayedReadsHaveIdleTimeAfterOneSecond` | The behaviour was removed on purpose, and the new test requires its absence. `LeavesIdleTimeForReads` is unchanged, but no test of the pacer bounds its reaction by one second any more |
| 0ba5394 delays a read by `kTargetReadDelay` plus 1 ms instead of 30 ms | Tests the threshold itself |
| 2a63984 replaces `FullRoundsWaitForHalfOfARoundLatency` | Follows the new trigger, with the same interval |
| 53c5030 makes three nodes of `DecisionTest` 75% busy instead of 90% | Follows the new rule, which has its own test. No assertion changes |
| Shared set-up in `retention_test.cc`, `write_relay_test.cc` and `dead_node_test.cc`; new signatures in three client tests | As strict |

### After the eighth audit

e004555 widens the postponement of a forced recovery. Only the affected scenarios were repeated: seed 707 on seven nodes, with `replace-disks`, `lose-group`, `force-stale`,
`force-current` and `remove-dead`. Its 125,657 operations had no violation, and it missed no probe.

## Review of the recovery from a joining replica

A model that wrote none of it reviewed 81ea8a4..4591798. On 4591798, `replace-disks`, `lose-group`, `force-stale`, `force-current` and `remove-dead` ran once each with seed 801
(seven nodes, `scatter`, 109,040 operations) and 802 (six, `balanced`, 120,147). Neither run had a violation or missed a probe. 300 `data-loss` seeds from 91000001 passed too.
Simulated tests written from the source found three faults in 4591798 that those runs did not. [All are fixed](dead-nodes.md#a-survivor-that-was-joining).

| Fault | Set-up | On 81ea8a4 |
|---|---|---|
| A former member supersedes current members, and their writes are lost | ABC became ABD or AED while C was down. A and B are lost, and the new members start empty. The command names C before their disks are restored | Nothing is lost |
| A key has two owners until the next round of `repair` | A hung disk delays the named learner, so `repair` takes its group for lost. The learner is elected and confirms the range while `repair` waits 3 s for one node to save the removal | One owner |
| Neither the removal nor `repair` makes progress | D is a learner in its own log, and missed the change from ABD to AED. A and E are lost, but only one voter of D's log is dead | The same |

| Changed test | Assessment |
|---|---|
| `DoesNotRecoverTheGroupASecondTime` | Still fails if every replica may start the recovery. The value that it reads is now written before the recovery, and its former member no longer learns of the removal by gossip |
| `LearnerOfALostGroupDoesNotRepublishItAfterRepair` | The assertions are unchanged. It fails if `repair` withdraws no route |
| `RepairRecreatesNoRangeOfAStoppedGroupThatGossipForgot` | Requires the three addresses instead of their count. It fails if `repair` ignores silent nodes |
| The simulator's quorum loss | The checks are unchanged. One command now names all lost nodes, since separate ones would postpone each other |

## Ninth audit: skipped groups and parallel index look-ups

A model that wrote none of the product repeated the eight groups of runs on 6db5996, four at a time, at a load of 80 to 115. Each seed ran once, with `--max-fault-seconds 5`.
Earlier audits did not record which scenarios their subsets had, so those were chosen again. **No machines were available, so the power loss run is still that of 7659af1.**

| Run | Seeds | Operations | Violations |
|---|---|---|---|
| 45 default scenarios with 4 KiB buckets, `scatter` and `balanced` | 901, 902 | 1,785,590 | 0 |
| `--spread`, six nodes, 16 scenarios | 904 | 505,153 | 0 |
| `gather`, nine nodes | 915 | 700,870 | 0 |
| Wide and bulk records, two threads, 8 scenarios | 909 | 172,616 | 0 |
| Upgrade from 0.4.0 (2de3c04), with its backup | 905 | 96,669 | 0 |
| `--hot-rate 8000`, 7 scenarios | 906 | 71,184 | 0 |
| `replace-disks`, `lose-group`, `force-stale`, seven nodes | 907 | 94,156 | 0 |
| `retention` | 910 | 261,542 | 0 |
| All | | 3,687,780 | 0 |

None of 13,680 requests succeeded without a quorum, and none of 99,514 failed with one node down. The longest excess over a timeout was 179 ms with the recorder's stalls.
Seed 901 failed, because `old-checkpoint` missed its probe. The node reported the group's log as damaged instead, and installed a snapshot.

### Findings: a repeated removal skips a group that has a copy

Both were reproduced in simulated tests, and violate guarantee 18. The command lists the range and succeeds, and `repair` then recreates the range empty. [Both are fixed](dead-nodes.md#a-survivor-that-was-joining).

| Set-up | Cause | Seeds that lose the record | On 4591798 |
|---|---|---|---|
| ABC became ABD while C was down. A and B are lost, and D starts empty. The first command names A and B, and waits for D. The second names only D | The choice of C is stored with D's removal, and C reads only those of the members in its own log | 10 of 10; none if the second command names all three | 0 of 10 |
| ABC became ABD while D was a learner in its own log. A is lost, B starts empty, and all nodes restart. The first command names A, and the second A and B | Once A is dead, C withdraws the route ABC every 5 s as orphaned. Until it is published again, the survey omits the group | 10 of 10 with 10 s between the commands; with one seed, 9 of 50 delays from 10 to 15 s | 10 of 10 |

Of 561 random simulated combinations of replacements, lost nodes, empty disks and restarts, 12 lost a learner's copy after a restart of all nodes. None had two owners or a runbook that did not end.
A first version of that test lost 32 more, by its own mistake: it stopped C before the record had reached C's disk.
For d29d20a, 120 scans by new clients, in both directions over 63 index pages and values of up to 1 MB, returned exactly the stored records.

| Changed test | Assessment |
|---|---|
| 82083c0 repeats a postponed removal once | Follows the runbook, and changes no assertion. One needless postponement would now pass |
| The HTTP memory test has 200 scans with `timeout=100s` instead of 60 | Stricter for memory. It no longer requires success within the default timeout |
| Shared set-up in `dead_node_test.cc`, `lost_group_test.cc` and `new_member_recovery_test.cc` | As strict |
| `balance_test.cc` | Only gains a test |

### After the ninth audit

The same nine runs were repeated on the source of c94d3cf, with each seed 100 higher. Their 3,017,007 operations had no violation, and no run missed a probe.
None of 12,162 requests succeeded without a quorum, and none of 84,330 failed with one node down. The only later change is [a check in `verify`](simulator.md#runs-with-one-balancer).

## The history check of 0.6.0

An independent model-run test recorded and checked 27 runs of bad76b2, of about three minutes each, on one shared 32-core machine. Its harness is not part of the project.
Its checker caught all 11 planted errors, and with syncs disabled one power loss broke the cluster in both attempts.

| Measure | Count |
|---|---|
| Operations, of which 8,634,574 in the overload run, mostly refused | 20,704,132 |
| Faults | 650 |
| Power losses that drop unsynced data | 259 |
| Forced recoveries | 24 |
| Retention commands | 78 |
| Clock steps of up to 400 days | 77 |
| Lost writes, wrong answers, failures of `verify`, clusters that did not heal | 0 |

The checker can miss an absent record where erasures overlap, and skips the reads in the window in which a forced recovery may lose writes. Gathers and the two-minute deduplication floor were barely reached.

Three observations were not traced, at load averages of 50 to 123. In three runs with a spread tail, 96 inserts exceeded guarantee 24 by up to 40 ms. One forced recovery of a spread tail took 101 s
instead of about 30. One idle client's insert ended as `outcome_unknown` across a power loss of all nodes.

## The final audit of 0.6.0

Everything here ran on the programs of c388787; later commits change only tests and text. The machine had 32 cores and, unless called idle, a load of 45 to 240.

**Totals.** There were two checks: `tests/audit/run.sh`, without the scenarios for relays and `gather`, and an independent model-run check with its own recorder and checker.
The latter had 673 faults, among them 274 power losses on a FUSE file system that drops unsynced data and 34 forced recoveries, and also covered TLS, relays and gathers.

| Measure | `tests/audit` | Independent check |
|---|---|---|
| Runs | 5 | 28 |
| Recorded operations | 2,843,581 | 27.7 million, of which 8.0 million ended as `overloaded` |
| Lost writes and wrong reads | 0 | 0 |
| Requests that succeeded without a quorum | 0 of 9,665 | Not counted |
| Library and command-line requests with the default timeout that failed with one node down | 0 of 181,088 | 0 of about 996,000 |
| Writes that retention refused wrongly (`recovered-group-keeps-old-cutoff`) | 0 | 16 |
| Library calls later than guarantee 24 allows | 11, which failed two runs | 180 |

**History.** The independent model-run check used an extension of the harness above, whose checker caught its 11 planted errors.
Its 673 faults included 85 retention commands, 77 address changes, 38 damaged or missing files, 29 rolled-back or wiped disks, and 19 failing or full disks. It found
[recovered-group-keeps-old-cutoff](bugs/recovered-group-keeps-old-cutoff.md). It cannot see late expiry, or erasure by an outdated period during a recovery.

| Run of `tests/audit/run.sh` | Seed | Operations | Violations |
|---|---|---|---|
| 45 default scenarios, `scatter` | 1101 | 1,122,588 | 9 of `timeout_exceeded` |
| `replace-disks`, `lose-group`, `force-stale`, seven nodes | 1107 | 112,937 | 2 of `timeout_exceeded` |
| `--spread`, six nodes, four scenarios | 1104 | 1,132,983 | 0 |
| Upgrade from 0.4.0 | 1106 | 204,225 | 0 |
| Upgrade from 0.5.0 | 1105 | 270,848 | 0 |

The first attempt at the last run did not start, because the runner gave 0.5.0 the memory option of 0.4.0.

The late calls had timeouts of 50 to 300 ms, and exceeded them by 104 to 246 ms beyond the recorder's stalls. In the independent check, 179 of 180 were batches in recoveries of a spread tail, where the I/O thread waited
69 ms on average for a core. To test that explanation, the recovery run, seed 1101 with `corrupt-wal`, `full-disk`, `kill-pair` and `overload`, and the spread recovery were repeated on the idle machine.
Their 2.6 million operations had no late call, and the longest excess in the first two was 31 ms. The failed runs stand.

**Simulator.** 30,000 new seeds passed: 6,000 of each of the five profiles, from 3500000000 in steps of 10,000.

**Other schedules.** On offsets 4001 to 4008, two scenario tests failed, once each.

| Test | Cause |
|---|---|
| `SlowJoinerTest.RepairsPreferTheHealthyNodes`, 4002 | The test counted a move by the balancer as an attempt on the slow node. It now watches that node's replicas and the abandoned learners; an independent review saw it fail without the ranking |
| `ElasticityTest.NodesThatFailTogetherWithTheirGossipNeighborsAreSoonDown`, 4003 | A leadership changed 7 s after the failure, which restarts the 5 s of silence, so one node was marked down after 14 s instead of 11. `down` only steers placement. It fails on 3 of 40 schedules, and on 1 of 40 with an earlier build. Neither the test nor the system was changed |

**Two cores.** `make test-unit test-cluster` passed when confined to two cores, in about 40 minutes. The sanitizers, fuzzers and models were not run that way.

**The scripts of the 114 bugs that independent tests had reproduced on 0.5.0.** 103 passed unchanged: 45 of 53 losses, all 30 outages, and 28 of 31 promises.
Six more losses and one promise passed with a set-up that follows the new rules or does not depend on timing. `k9-second-init-on-wiped-seeds`, `route-order`, `k17-silent-zone-fails-inserts` and `concurrent-drains-leave-two-nodes` failed, and are known issues.

## What checks each guarantee

The numbers are those of the [guarantees](../docs/reference/guarantees.md). A name in snake case is a rule of the audit's checker.

| Guarantee | Checked by |
|---|---|
| 1 | `not_linearizable` after wipes and rollbacks; power loss in the simulator |
| 2 | `not_linearizable`, `record_never_written`, `duplicate_or_unordered_key` |
| 3 | `not_linearizable`; `spec/log_exchange.pml` |
| 4 | The same rules, with 4 KiB buckets and with `--spread`; `rpstore verify` |
| 5 | `answer_without_quorum`; `not_linearizable` in `kill-pair` and `pause-pair` |
| 6 | `refused_write_stored`, with a full disk too |
| 7 | `not_linearizable` |
| 8 | `not_linearizable` |
| 9 | `limit_exceeded`, `key_out_of_range`, `not_linearizable` |
| 10 | `undocumented_status` |
| 11 | Damaged WAL, segment and checkpoint files; `rpstore verify`; `tests/cluster/test_segment_damage.py` |
| 12 | A restored backup, checked as a scan |
| 13 | The cluster must heal after every scenario |
| 14 | `failed_with_one_node_down`; the simulator's `one-failure` profile |
| 15 | `retained_key_refused`, `expired_key_accepted` and `not_linearizable` in `retention`; `RetentionTest`, `RetentionChangeTest` |
| 16 | `tests/cluster/test_tls.py` |
| 17 | `ForcedRecoveryTest`; `spec/forced_recovery.pml`; the simulator; `force-stale` |
| 18 | `not_linearizable` and `avoidable_loss` in `force-current`, `force-stale`, `lose-group` and `replace-disks`; the simulator's `quorum-loss` profile; `spec/nomination.pml`; `MissedSuccessorTest`; `spec/retained_copies.pml`; `MembershipLeaseTest`; `spec/membership_lease.pml` |
| 19 | `upgrade`; `tests/cluster/test_format_compatibility.py`, `test_rolling_upgrade.py` |
| 20 | `not_linearizable` with `--wide-records`; `tests/cluster/test_scan_errors.py` |
| 21 | `backup`; `tests/cluster/test_backup*.py` |
| 22 | `drain`; `tests/cluster/test_operations.py` |
| 23 | `batch_out_of_order`, also in `import` and `import-outage`; `ClientWriteTest` |
| 24 | `timeout_exceeded` |
| 25 | `change-address`, `swap-addresses`, `foreign-seed`, `foreign-node` |
| 26 | `late_write`; `WriteDeadlineTest`; the simulator; `rpstore check` |
| 27 | `tests/cluster/test_cluster_identity.py`; `IsolatedEmptySeedsTest` |
| 28 | `not_linearizable` for the audit's followers; the simulator; `spec/change_windows.pml` |

## The scenarios of 0.7.0

| Scenarios | Fault |
|---|---|
| `kill`, `stop`, `pause`, `reboot`, `wipe` | Of the leader of the busiest key. A reboot is SIGKILL and the loss of the witness |
| `pause-leaders`, `isolate-leaders` | Of eight leaders in succession, while clients keep reading from them |
| `kill-followers`, `pause-followers` | Of each follower in turn |
| `kill-relay`, `pause-relay`, `isolate-relay` | Of the busiest write relay. They need `--hot-rate` |
| `kill-quorum`, `pause-quorum`, `kill-all`, `reboot-all` | Of all nodes but the leader, or of all |
| `kill-pair`, `pause-pair` | Of two replicas of the last keys for 7 s, so that wide scans fail midway |
| `crash-loop` | Pairs of nodes fail again during recovery |
| `partition`, `partition-one-way`, `cut-links` | Dropped packets between network namespaces |
| `rollback`, `old-wal`, `old-checkpoint` | Two replicas acknowledge writes; one returns with an older disk or file while the other is paused |
| `corrupt-wal`, `corrupt-segment`, `corrupt-checkpoint`, `corrupt-membership` | Half of one node's files are bit-flipped, partly zeroed, truncated or deleted. Unless it is a segment, a deleted file must fail the start, and is then replaced by an empty one |
| `full-disk` | A follower's tmpfs has no free byte, and then the leader is killed |
| `missing-files`, `unreadable-files` | The same follower as in `rollback` starts once with files of one kind moved away, or with mode 000 |
| `missing-files-all`, `unreadable-files-all` | All nodes start like that, four times |
| `missing-files-running`, `no-descriptors` | Three running replicas lose files for a while, or cannot open any |
| `change-address`, `swap-addresses` | The leader restarts on another port, or at another node's address. Open and new clients must then succeed |
| `foreign-seed`, `foreign-node` | A node of another cluster is a seed, or takes the address of the killed leader. That cluster must stay empty |
| `retention` | Three periods and then `none`, with failing leaders and a drain, while clients write keys up to 40 days old |
| `overload` | 64 bulk loaders write to nodes that share one CPU, and their leader fails |
| `spread`, `restore-spread`, `gather` | Leaders fail while a tail is spread, receives a restore, or has its slots merged. They need `--placement balanced` and `--spread`, which also directs the other scenarios at the groups of a spread tail |
| `backup` | A node is killed during a backup. Its restore loses the quorum, and is resumed with `--from-part` |
| `import`, `import-outage` | During `import --overwrite` of 30,000 lines with repeated keys, the leader fails and the import must succeed; or two replicas pause for 7 s, and a failed import is repeated |
| `drain` | A second `init`, and a drain of the leader |
| `remove-dead` | One replica is lost while another reboots, and the operator declares it dead |
| `force-current`, `force-stale` | Forced recovery from one current or outdated replica. The two removed nodes then restart where only clients reach them |
| `lose-group` | The same for all three replicas, with `repair`. It needs `--nodes 6` |
| `replace-disks` | All nodes restart, a group's three with empty disks. After `node remove --dead` and `repair`, the old disks return in the same way. It needs `--nodes 6` |
| `upgrade` | With `--old-binary`: leaders of the old version are killed, paused and isolated, and it writes a backup. Then all nodes stop and start with the new one, while old clients keep sending |
