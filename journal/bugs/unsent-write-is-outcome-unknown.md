# unsent-write-is-outcome-unknown: Writes of many revoked clients end as `outcome_unknown`

**Found by:** a model-run test that revoked the certificate of a benchmark.

**Symptom:** Three nodes, 1,000 inserts a second, and a revocation under load, on a busy machine. Every scan failed with `permission_denied`, and no answer was wrong.

| Writers | Failed inserts | Of these, `outcome_unknown` | Longest stall |
|---|---|---|---|
| 20 | 7,367 | 4, as expected of the writes in flight | 59 ms |
| 500 | 7,339 | 172 | 4.2 s |
| 500, with debug logs | 7,294 | 3,495 | 5.0 s |

Up to 1,000 Python clients in one process, each with one call at a time, got only `permission_denied`.

**Cause:** Each client reconnects to each node, and each rejection costs a full handshake: 11,099 in the last run. An attempt whose timeout passes while its connection is still in that queue counts as unanswered,
although nothing was sent. We inferred this from the stalls, and a node that is paused during one handshake gives the same error. It errs on the safe side, and its message names the revocation.

**Fix:** A write counts its unanswered attempts, and subtracts each whose connection is rejected later. At zero, a refusal is reported as such. The parts of a split batch share the count, so it can only be too high.
Sequence numbers and deadlines still treat the write as unanswered. Withdrawing the request was rejected, because closing its connection would move the client to the end of the handshake queue.

**What remains:** An attempt at a node that has not answered the handshake yet may still be executed, so its write correctly ends as `outcome_unknown`.

**Test:** `test_write_whose_rejected_handshake_is_slow_is_refused`.
