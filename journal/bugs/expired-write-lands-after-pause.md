# expired-write-lands-after-pause: A resumed node executed expired writes over later acknowledged ones (partly fixed)

**Found by** an independent model-run test of client histories under faults.

**Symptom.** A command and two HTTP writes timed out at a paused follower. The caller overwrote or erased their keys through another
node. When the follower resumed 10 s later, the old values came back.

**Cause.** Only the leader compared a write's wait with its timeout, and only the wait since its own receipt. A forwarder, a relay and
the HTTP server each restarted the clock.

**Fix.**

- Each forwarder and relay adds its wait to `waited_ms`, and the leader refuses a write once the sum exceeds half of the timeout. One
  place decides, so no other node needs a new refusal.
- The kernel's timestamp is that of the newest byte of a read, so a later frame hid the age of an earlier one. After a stall of 250 ms
  or more, everything that a socket has accumulated now counts from the start of the stall (`StallDetector`).
- A connection that the kernel completed during a pause looked new. Its first frames now count from its creation, which also covers
  those that a TLS handshake held back. Operator commands use the same time.
- The HTTP server refuses a write that has waited in the kernel for 2.5 s, or for 250 ms if the caller has closed the connection.
  The end of the stream alone is no evidence, because a caller may half-close. A stall during the upload counts too, since the age of the
  last byte missed a pause between the header and a large body.

**Cost.** After a stall, a new write that shares a socket with old ones is refused once and retried. Each listening event loop polls
ten times a second. An HTTP write makes two more system calls.

**Second fix.** That left the delays that no node can measure: in the network, or in a pause between a node's last check and its send. The argument that
only synchronized clocks could reveal them was wrong: a request can state its [deadline in the leader's clock](../write-deadlines.md). That closes the bug for the
libraries' and commands' puts and erasures, and for HTTP writes with `deadline`. A `config set` that another change has overtaken is refused too.

**Third fix, in 0.8.0.** An insert had a deadline only if its client had recently written to that leader, since the main job cannot pay a round trip for each client and group.
A late one overwrites nothing, but could recreate an erased key. Now a leader requires the deadline of inserts too while its group has had a recent erasure, and the floor refuses them afterwards.
An erasure leaves an entry in the deduplication table under a reserved client id, so checkpoints, handoffs and the floor handle it without a new field. It starts with the cluster version 0.8.

That costs a client one round trip for each leader, for about two minutes after an erasure in that group. An insert now also returns `outcome_unknown` only at its timeout.

**What remains.** An HTTP caller without `deadline` has only the first fix: nothing tells a node how long the network has delayed its request. If the inserting client's time is ahead of the erasing one's, a
delay of two minutes has a gap of that difference.
etcd's [API guarantees](https://etcd.io/docs/v3.3/learning/api_guarantees) leave the status of any operation that timed out uncertain.

**Tests.** `WriteDeadlineTest`; `HeldWriteDeadlineTest`; `LateWriteTest`; `TcpConnectionTest`;
`tests/cluster/test_late_requests.py`; `RetentionChangeTest.OtherSettingWhoseCallerHasDisconnectedUnnoticedIsDropped`.
