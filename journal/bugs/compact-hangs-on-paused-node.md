# compact-hangs-on-paused-node: `compact` and `verify` waited for hours if their node stopped answering

**Found by** an independent model-run test of 0.7.0.

**Cause.** The client sent one call with the whole timeout, and the limit of 10 s ran on the paused node itself.

**Fix.** During those two commands the client pings the node every 2 s, and fails after five unanswered pings.
Other commands still wait for their timeout: a paused node may carry out their change until then, so an early return would invite a conflicting command.

**Test.** `CompactTest.NamesItsOwnNodeIfThatIsPaused`.
