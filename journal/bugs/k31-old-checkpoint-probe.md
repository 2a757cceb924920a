# k31-old-checkpoint-probe: The audit's `old-checkpoint` scenario sometimes missed its probe

**Found by** the audit, with seeds 901, 23001 and 23101. No run had a violation.

**Cause.** The scenario restored any checkpoint that had changed. In one run the old copy was a tombstone. The other logs fit a replica that was not verified yet,
for which the witness keeps no sequence; that is inferred. Neither replica could vote, so the node had nothing to detect.

**Fix.** The scenario skips tombstones, and waits until `verify` passes. The miss did not repeat in 32 rounds before the change, so the change is not shown to be complete.

**Test.** The scenario itself, which still requires the probe.
