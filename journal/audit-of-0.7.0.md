# Audit of 0.7.0

Independent model-run checks of the last changes before the release.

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
