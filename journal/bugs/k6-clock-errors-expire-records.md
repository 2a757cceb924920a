# k6-clock-errors-expire-records: One wrong clock at `config set retention` lifted the rate limit of the cutoff (partly fixed)

**Found by** an independent model-run test of suspected bugs.

**Symptom.** The node that answered `config set retention 1h` was a day ahead. Later, two clocks were a day ahead for 25 s, and about
800 of 1,000 current records were erased. A jump of the monotonic clocks did the same.

**Cause.** The cutoff could jump to the time of the change minus the period, at any later moment, and that time came from one clock.
The rate limit trusted any monotonic interval.

**Fix.**

- The time of a change is the lower median of the answering nodes' clocks. The check for expiring records uses the upper median, since
  one slow clock used to hide them.
- A group logs the bound of the jump, and lowers it as soon as two members' clocks agree within 10 s. That also covers `init` and
  settings of 0.5.0. Allowing the jump only in the first proposal was rejected: one slow member would then leave the cutoff far behind.
- One proposal is credited with at most 30 s. A lagging cutoff is logged every second, which also fixes `retention-lags-after-leader-change`.
- A command carries its caller's wall time, and a period is refused if the median of the nodes' clocks differs from it by over a minute. The client's
  corrected time would not do, since it follows the cluster. A client of 0.6.0 sends no time, and is not checked.

- If a leader's and its peers' clocks show for 10 s that the cutoff is over a minute ahead, it publishes the same setting under the next version, which lowers the cutoff in every group. A handoff relies on a cutoff
  that only increases under one version. This was first rejected: if all clocks of a group are a year behind for that long, its expiry takes a year to catch up. That costs only disk space, and setting the period again ends it.

**Not covered.** If most clocks and the caller's are ahead during the command itself, the cutoff jumps too far until they are corrected. No node can tell that from a correct time.
Without `--accept-data-loss` the command itself deletes nothing, since its check uses the same wrong time.

**Recovery.** With that flag, each replica [retains a copy](../retained-copies.md) before the jump, for 24 h or until its disk is nearly full. Setting the period again and restoring
the salvaged copies brings the records back (`CutoffCopyTest`).

**Peers.** None of the sources below shows a check against clocks that are all wrong.

- CockroachDB stops a node whose clock differs from those of at least half of the others (cockroachdb/docs, pull request 4054). That compares the nodes only with each other.
- TiKV's placement driver persists a timestamp from a clock that was ahead, and keeps it after the clock is corrected (tikv/pd, issues 940 and 6768).
- etcd avoids the problem: a lease is a duration on the monotonic clock (pull requests 6888 and 12292). That does not apply to a record whose age is a wall time in its key.

**Tests.** `RetentionChangeTest.FastClockOfTheContactedNodeDoesNotLiftTheRateLimit` and `SlowClockOfTheContactedNodeHidesNoExpiringRecord`;
`RetentionTest.SettingWithAFutureTimeDoesNotLiftTheRateLimit` and `JumpOfAllMonotonicClocksDoesNotLiftTheRateLimit`.
`RetentionChangeTest.PeriodIsRefusedIfAllClocksDifferFromTheCallers`;
`CutoffReturnsIfTheCallersClockWasAheadToo`.
