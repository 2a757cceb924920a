# Audit of 0.7.0

Independent model-run checks of the last changes before the release.

The audited builds are 7c21bbf1 and 8cc614f7. The product's code has since changed twice, both times after a test had failed: [a failed start's clean-up](bugs/failed-start-pins-threads.md), and [a backup's first request](bugs/backup-fails-with-first-node.md).
[The fleet](fleet-of-0.7.0.md#the-last-build) had the real power loss, and [the results](results-of-0.7.0.md) have the comparison with other databases.

## Changes and backups

This checks the fixes of [reverted-group-hides-changes](bugs/reverted-group-hides-changes.md) and [joined-erasures-drop-lost-records](bugs/joined-erasures-drop-lost-records.md) at e0f25158, with 5 to 8 real nodes.
A writer recorded each acknowledged put, erasure and range erasure. With the writer paused, four followers (C++, a sharded command line, Python and HTTP) were compared with that record,
and so was each point of a chain of 1 to 3 shards, restored into a second cluster. After a loss or a reversion, a scan replaced the record.

| Fault | Runs | Result |
|---|---|---|
| Kill, pause, one old disk, an empty disk, `node remove --dead`, a restart of all nodes and a needless `repair`, during writes, windows and backups. One run had 1 KiB keys and merges | 2 | 80 copies and 20 points were exact |
| Two old disks | 2 | 20 copies and 5 points were exact |
| Elections before, during and after the first backup | 3 | 36 copies and 9 points were exact. The first increment repeated 0, 0 and 845 of about 9,700 records; the last had two restarts during the backup |
| `repair`, and a forced recovery from an outdated survivor, each followed by 1,500 erasures. One run had 1 KiB keys | 3 | 120 copies were exact. None of 30 points dropped a record that nobody had erased, and `restore` counted the kept ones exactly |
| Loss of a group in a range spread over four | 1 | The same, for 24 copies and 6 points |
| Reversion to copies from before the first window: of all nodes, with handoffs, merges, 1 KiB keys or a spread range; or of one group's nodes, followed by 77 handoffs | 6 | 88 copies and all points equalled the cluster |
| The same, between two shards' runs or before the resumption of a plain backup, and within a first window | 2 | The resumed window was wrong, as the bug's file says. The next window and point were exact |
| Reversion to copies with a clock, of all nodes or one group's | 3 | No follower missed a later change, nor did the two points that were checked for it |

An erased record returned only in the two cases that the manual names. Two findings concern the manual:

- **"About 30 erasures" was too high.** A bucket's list holds 2 KiB of bounds, and a loss in the last bucket takes half of that for the end key. There, restored records returned after 12 erasures of 40-byte keys, and after 2 of 1 KiB keys. The guides now say so.
- **After a reversion of all disks, the next point silently drops records that were backed up:** 65 to 761 in each of the six runs, and 21 in a run whose copies had a clock. With a clock, it also differed from the cluster in 25 to 302 live keys.
  `restore` prints no warning and `list-backups` no lost interval, so the check before deleting an old target does not show that it has their last copy.

**Changed tests:** they are at least as strict. The four cases for these bugs in `test_backup_chain_faults.py` fail on 8dc7ae1d, two of them already at the new warning, and pass now.
One no longer restores the point before the loss, which the runs above did.

**Not run:** S3, skewed clocks, partitions, slot merges, an upgrade from 0.6.0, a second owner's copy, and the contents of points taken during writes.

## Packages

`make deb wheel` ran at e0f25158 in a clean Debian 12 root, which packaged the profile-guided build for the first time. It took 104 minutes of user CPU time, and the .deb has 6.6 MB against 7.9 MB for a release build.
GCC prints one `-Wstringop-overflow` warning at link time, in the construction of a `std::string` from a literal in `CloseRevokedConnections`. A revocation of a connected client worked in that build.

Four hosts were copies of a minimal Debian 12 root with no compiler and no checkout, each with systemd as init of its own namespaces, on one machine. Three ran the node's unit with TLS, and one of them the gateway's.
They got only the declared dependencies, and were set up as the manual says. These steps passed twice with the optimized .deb, once of them with its wheel, and once with a release build from before e0f25158:

| Step | Result |
|---|---|
| `bench` at 5,000 inserts/s and 50 scans/s for 20 s, with SIGKILL for one node | systemd restarted the node. No request failed, and about 1,210 scans and 415,000 records read back were right in each run. The machine was overloaded, so the latencies mean nothing |
| The installed Python and curl examples, through a node and the gateway | Right answers |
| Backup, erasure of all records, restore | The same hash of a full scan |
| Reinstall; remove, purge and install | The data and the configuration stayed byte for byte through the purge, and `verify` passed |

The C++ example built and ran against both libraries, and each installed header compiles alone. The rest ran once, with the release build:

| Step | Result |
|---|---|
| A host is killed and booted; an unknown option; an unreadable key | Both units start at boot. The option stops the unit for good, and the key is named in each retry |
| Roles through the gateway, revocation, renewal of a node's certificate | As in the manual |
| Damage runbook: 160 KiB of one segment overwritten on all three replicas | The scan failed with the missing range. `salvage` listed 21 ranges, each needing its own erasure and restores. Their 3,472 records came from the backup, and the hash was as before |
| The same, with one segment deleted on all three | `truncate` opened the group, and 22,400 records were restored. `status` was clear after the scrubber and `compact --all` |
| A log file is moved away and put back | The node exits, names it, and returns by itself |
| The nginx example | Dashboard files, a scan of 13 MB, gzip and batches of 7 MB pass. A foreign `Origin` or `Host` gets 403 |

Three faults were found and fixed:

- [read-only-rebuild-confirmation](bugs/read-only-rebuild-confirmation.md): the runbook for a damaged `inventory` did not work for root. The page now also says who must own a file that is put back.
- nginx answered 502 to a CSV page whose `Link` header exceeded its buffer of 4 KiB, with a prefix of 1,001 bytes. The example now has 16 KiB.
- 52 links of the installed manual led into the source tree. Installing `journal/` would add 3 MB and mend only half of them, so the installation rewrites them as paths.

`test_second_replaced_disk_joins_after_the_command_that_status_names` failed once at a load average of about 100, and passed 13 further runs. It ended right after `node remove --dead`, during a leadership transfer. Its message was not kept, so the cause is unknown.

**Not run:** an upgrade from the package of 0.6.0, separate machines, a reboot of the kernel, the dashboard in a browser behind nginx, nginx with TLS, and damage in a spread range.

## Reproduction scripts

The 133 scripts that first showed the reported bugs ran on the release packages of 7c21bbf1, six at a time, on 32 cores with a load average of 100 to 220. 116 passed, and none showed a lost write or a wrong answer.
Some of those cover only the fixed part of an open bug, such as `k1-dead-nodes-revive-group` and `k9-second-init-on-wiped-seeds`. `k30-interrupted-snapshot` passed here, and showed its known remainder on an earlier build.

Three show known issues:

- `python-call-ignores-sigint`.
- [absolute-url-request-refused](bugs/absolute-url-request-refused.md), which had not been listed.
- `k17-silent-zone-fails-inserts`. Its 36 nodes need idle CPUs: at a load average near 100, 0.6.0 and the control without a fault failed thousands of requests too.
  At 40 and 61, an earlier build failed 1 and 4 of 123,000 inserts, and 153 and 1 of 12,400 scans. The known issue names no scans, and no control ran at that load.

Eleven have a set-up or an expectation that a deliberate change has outdated. Each passed once with this adaptation:

| Bug | Change | Adaptation |
|---|---|---|
| `k2-dead-nodes-keep-acknowledging` | `node remove --dead` refuses nodes that it reaches | Run it behind the partition, wait 33 s longer, and accept an error for a read |
| `k5-missing-wal-at-upgrade`, `k5-missing-group-at-upgrade` | A rebooted directory of 0.4.0 is refused | Create `rebuild-inventory` once the files are back |
| `recovery-skips-group-with-departed-voters` | A recovered range waits for the dead nodes' leases | Wait 33 s longer |
| `paused-repair-creates-second-owner` | So does `repair`. A plain removal is refused while keys have no owner | The same, and `--accept-data-loss` |
| `old-disk-repeats-forced-recovery` | A sole survivor that restarts needs the command again | Repeat it, as `status` says |
| `stale-replica-revives-group` | Its minority has no lease. Each of its removals times out, and so does the script | `--no-membership-lease`. It took 36 minutes, on an earlier build only |
| `zone-outage-blocks-spread` | The cluster file refuses a second `init` at the same addresses | `RPSTORE_CLUSTER_FILE=none` |
| `route-order` | The order stays, and is documented | Select a `RouteInterval` |
| `erased-value-stays-in-log` | Only `compact` wipes values | Run it |
| `reverse-paging-repeats-records` | The manual's page has moved, and pages have `next` | Follow `next` |

Three did not reach their set-up on the overloaded machine, and had passed unchanged on an earlier build:

| Bug | Set-up failure | Repetition |
|---|---|---|
| `removed-learner-becomes-voter` | Twice, a new node was not up after 0.5 s | Passed when it waited for the node |
| `damaged-snapshot-evicts-intact-replica` | The chosen segment was too short, or `status` had no busy range yet | With longer waits, 2 of 3 runs reached the fault, and passed |
| `unavailable-range-broadcasts` | Its `bench` exceeded 120 s | Not repeated |

## Released formats

The programs of 2de3c04 (0.4.0), 095b997 (0.5.0) and f933009 (0.6.0) each wrote the directories of five nodes with two threads: 329 to 406 buckets in 20 groups, and about 500 segment files.
The data had overwrites, erasures, range erasures, binary keys of up to 1 KiB, and values from empty to 1 MiB. After a backup and about 5,000 more mutations, all nodes were killed at once.
Each release ran twice, the second time with the runtime directories deleted as in a reboot; 0.4.0 then got `--rebuild-inventory`. The packaged program of 7c21bbf1 passed all six runs:

| Step | Result |
|---|---|
| First start, and again after `upgrade finalize` | About 168,700 records equalled the acknowledged ones, key by key and byte for byte. `verify` passed |
| More writes, `compact --all`, a kill and a restart | The same comparison, and `verify`, passed |
| The old backup, verified and restored into a new cluster | About 175,900 records equalled those at the time of the backup |

The upgrade replaced five nodes of 0.6.0 one at a time, after `safe-to-stop`, and then finalized. The clients were of 0.6.0: `bench` at 2,000 inserts/s and 40 scans/s, `bench mixed`, and new command-line processes.

| New program | Load average | Failed of 200,000 inserts |
|---|---|---|
| 8dc7ae1d | About 35 | 0, and no other request |
| 7c21bbf1, three runs | 100 to 220, with half of the CPU time stolen | 476, 626 and 5,405 |
| Control beside the third: 0.6.0 restarted as 0.6.0 | The same | 2,074 |
| 517a3e49, one run | Eight cores, with other work only at low priority or briefly | 0, and no other request |

No run lost a record or gave a wrong answer. The failures on 7c21bbf1 came from the overloaded machine, as the control and the last run indicate.

**Not run:** TLS, a real power loss, a rollback, and the Python client of 0.6.0.

## Histories

Clients recorded every request and reply while real nodes failed: the C++ library (long-lived, new, idle, with short timeouts and with minimal limits), HTTP and the command line.
The recorder and the checker share no code with `tests/audit` or `rpstore check`. Each value names its write, and its JSON members follow from that name, so the checker evaluates filters and groups itself.

| [Guarantees](../docs/reference/guarantees.md) | Check |
|---|---|
| 1 to 10, 20 and 23, which include the five promises of the brief | Each read against the writes of each key: no missing, stale, refused, erased, repeated or unordered record, and no undocumented status |
| 2, with filters and columns | A key may be omitted only if a value that fails the filter can have been current. Every cell must be right |
| 2, with groups | Each count lies between the keys that must and those that may belong to its group |
| 3, 8 and 23, with blocks | Batches of up to 15,500 sorted records and imports race for each new range and overlap older ones |
| 17 and 18 | Reads may be wrong only in the listed ranges, and only until the salvaged copies are merged. Writers pause for that time |
| 19 | Both releases' libraries and command lines run while nodes change their release in both directions, and through `upgrade finalize` |
| 26 | No put of unknown outcome is read after a write that began once it had returned |
| 28 | The copies of three followers, one of them in three shards, are checked as scans made during their windows |

Each of 18 edits of a correct history, such as a count that is one too high or a loss outside the listed ranges, was reported, and so were the 11 edits for the earlier rules.
Without the listed ranges, the checker also reported the real losses of three forced recoveries.

### Runs on 7c21bbf1

An operation is one read or one mutation. Single faults are kills, stops, pauses, reboots, and cuts in one or both directions, of a node or some of its links.

| Nodes | Faults and load | Operations | Faults |
|---|---|---|---|
| 5, TLS | From 0.6.0: 21 changes of release, 8 of them back, single faults, and `upgrade finalize`. No request failed, except HTTP to the affected node, those with a short timeout and those that need 0.7.0 | 461,227 | 36 |
| 5, TLS | Single faults, large batches, and 2,500 inserts a second through relays | 974,390 | 35 |
| 40, TLS | Single faults, 80 groups, 2,952 handoffs, and 20 cold clients every 4 s | 151,358 | 15 |
| 7, TLS | Five reboots of all nodes, of which two or three stayed off, with `node confirm-disks`. Only groups with two absent voters still waited | 173,456 | 16 |
| 6, two threads each | Also pairs, all nodes, halves, empty disks and a drain, with 1,368 handoffs | 217,481 | 19 |
| 6 with TLS, 7 and 7 | Loss of two replicas whose third was cut off, a forced recovery, `salvage` and the merge. One also needed `repair` | 549,453 | 30 |

None had a violation, and `verify` passed after each. The answers include 8,927 filtered or reduced scans, 8,352 column queries, 9,379 grouped queries (1,896 with exact bounds), 2,672 copies of followers, and 1.5 million records of batches and imports.
Two further recoveries were not checked, since the script read all keys too early or too slowly and ended; both were repeated with their seeds.

Nine runs on ae863cf3, 52e5b88a and 6a92f5e5 had 2.8 million operations and 136 faults, and spread ranges in two of them. Their only violations were 29 results of the first bug below.

### Findings

A second program compared Python's groups and columns with a model, on up to 90,000 records with overwrites, erasures, irregular JSON, damaged keys, hour boundaries and a paused replica.

- **[merged-groups-read-as-numbers](bugs/merged-groups-read-as-numbers.md)** was already in 8dc7ae1d.
- **Its first fix, in 7c21bbf1, read freed memory:** the result pointed into a local buffer, so merged groups could have arbitrary cells. The histories missed that; the model found it in both of its runs.
  8cc614f7 fixes it, and changes no other code. There, 480 queries with the same two seeds equalled the model, and a history of 117,589 operations and 10 faults had no violation.
- Numbers whose exponents have over 15 digits are not ordered exactly, as `decimal_number.h` says.

**Changed tests since 8dc7ae1d:** none is less strict, and no fault test has another limit, timing or seed. The simulator runs the same seeds, now as one test each.
`OnlySendersOfLargeBatchesShrinkTheBatchesOfOthers` replaces the test of the previous rule for relay windows. The fleet model now charges for acknowledgments, the backup fuzzer adds a full run, and the fleet benchmark's test adds a command.
The ASan tests are built with Clang at `-O2`.

**Not covered:** guarantees 11 to 13, 15, 16, 21, 25 and 27; the loss of unsynced data, since a reboot only deleted the runtime directory; old disks and skewed clocks; writes during a salvage merge; and forced recovery or `confirm-disks` in a mixed cluster.
Guarantees 14 and 24 were not judged: the machine had three to five runnable threads for each core. With 600 TLS clients on one I/O thread, 34,885 mutations [returned late](bugs/k20-saturated-client-returns-late.md); 10 did in all other runs.
The client's choice of a neighbor relay has no metric, so the run on 40 nodes shows only that its conditions held and that 43,920 writes were relayed.

## Simulator seeds

**Only 9,370 of the planned 30,000 ran,** on 8cc614f7, because the machine lost up to half of its CPU time to its host. They start at 7,400,100,000: 2,520 `mixed`, 2,210 `quorum-loss`, 2,080 `data-loss`, 680 `hot-group`, 640 `site-power-loss`, 640 `upgrade` and 600 `one-failure`.
None showed a lost write or a wrong answer. Two failed:

- `--profile one-failure --seed 7400500166`: [partial-cut-outlasts-write](bugs/partial-cut-outlasts-write.md).
- `--seed 7400101257`, twice of two runs: under one simulated second passed in 60 s of CPU time, so the watchdog ended it unchecked. It uses `scatter`, and one backtrace was in a scan's reply, updating the client's image.
  Whether that is a livelock or only [a scan over very many buckets](checks-of-0.7.0.md#histories-with-block-loads-filters-and-relays) is **not known.** It has no test, since a run takes minutes.
