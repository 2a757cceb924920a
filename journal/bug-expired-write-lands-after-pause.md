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

**What remains.** A write that is delayed where no node can measure it: in the network, or by a pause between a node's last check and
its send. The leader then receives the same bytes at the same time as it would for a new write, so without synchronized clocks it cannot
refuse one and accept the other. A deadline in wall time would make one wrong clock refuse writes. An HTTP caller's timeout is unknown,
so a write that has started goes on for up to 5 s. `outcome_unknown` therefore still means that the write may take effect later.

**Tests.** `LateWriteTest`, of which `WriteThatTheNetworkDelaysIsNotRecognized` is the expected failure; `TcpConnectionTest`;
`tests/cluster/test_late_requests.py`. `RetentionChangeTest.OtherSettingWhoseCallerHasDisconnectedUnnoticedIsDropped` is the expected failure for a command whose node cannot see
that its caller has gone.
