# Checks of the loss fixes and the rolling upgrade

All were model-run, by runs that wrote none of the code under test. The bugs that they found have their own files.

| Check | Build | Result |
|---|---|---|
| Recorded client histories on 5 to 8 real nodes: kills, pauses, reboots, old disks, partitions longer than the lease, relays, spreads, 39 changes of release, 8 forced recoveries | 11 of 24 runs on 9f3e9e87 | 10.05 million operations and 789 faults, with no lost write or wrong answer. No put or erasure was late among at least 4,743 that timed out; 0.6.0 had 509 under such a load |
| Simulator seeds from 7,100,000,000: 4,000 `mixed`, 2,000 `data-loss`, 1,500 `quorum-loss`, 1,000 `one-failure`, 1,000 `upgrade`, 500 `hot-group` | c330010b | All passed |
| Every scenario test on three other schedules | f2b3b6fd | Four tests failed, as below |

The histories had no TLS, retention, backup or loss of unsynced data. Around a forced recovery, writes counted as unknown and reads were dropped until the recovered key was served.

**Seen and not fixed.**

- During partitions of over 34 s, 12 command-line scans took up to 12.8 s and 4 HTTP scans up to 6.8 s, with a timeout of 5 s. Guarantee 24 allows that only if they count as streams, which it did not say ([since decided](bugs/stream-timeout-unspecified.md)).
- A range that waits for the dead nodes' leases often fails as `misdirected: no owner after 4 forwards`. Only `status` names the cause ([since fixed](unavailable-range-broadcasts.md)).

## Tests that depended on their schedule

| Test | Cause | Change |
|---|---|---|
| `RecoveryDoesNotWaitForNodesThatWereLostLongAgo` | It destroyed two replicas directly after a put. On nine schedules, it failed in exactly the five where the survivor's log was one entry short. The first guess, that too few seeds answered, was wrong | Its set-up waits for the third replica |
| `CopyStaysIfTheRecoveredGroupHasRetired` | The same set-up and symptom | The same |
| `RecoveredGroupCanRetireAgain` | It chose the target of a handoff after a returning node had gossiped groups without a quorum | It chooses before |
| `ConfirmationOfASupersededFollowerIsDiscarded` | The read is correct, but on three of three other schedules it does not take the path that the test requires | None |

The first three then passed on 31 schedules. On 6 of those, `RetirementBeforeUpgradeTest` misses its set-up, since the missed node has no tombstone of the chosen group.

## Histories with block loads, filters and relays

A later model-run audit added large sorted batches that race for new ranges, filtered and projected scans, and writes submitted from callbacks. All runs but one used TLS, and several had nodes of 0.6.0.
It found no lost write or wrong answer, and two late failovers: [one through a relay](bugs/relay-misses-new-leader-of-moved-key.md), and [one on a cut link](bugs/acknowledged-write-awaits-cut-link.md).

**Seen and not fixed.**

- After both fixes, a few writes still took 2.5 to 3 s in two of 39 pauses of one node. None failed. The cause was not traced; the time is that of the wait for a working recipient.
- `SaturatedReplicasGetFewLookUpsAndRecoverWithTheirMachines` fails with `RPSTORE_SEED_OFFSET=1` on fd3285f3: [a few clients recover later than the test allows](bugs/backlogged-client-refuses-after-recovery.md).

`rpstore_simulator --profile upgrade --seed 2` takes 90 s of CPU time, but is no livelock. Its 1,153 scans cross up to thousands of 4 KiB buckets, of which up to 200 move each second. Of those that began after the twelfth second and returned, the slowest took 0.8 s.
