# congested-client-collapses: Writers behind a slow link lost their connections, and writers short of CPU time started slowly (narrowed)

**Found by** the benchmarks of 0.7.0. [congested-clients](../congested-clients.md) has the first design, and a patch that a fleet run rejected.

All runs are `bench/congestion.py --nodes 12 --writer-cores 1 --writers 200 --insert-rate 2000 --scan-rate 10` on eight otherwise idle cores.

## A link that is a third too slow

**Symptom.** Within 10 s the kernel ended nearly all 2,400 connections, and most failed inserts had an unknown outcome.

**Cause.** Each client had its own window, but 200 of them shared the link. With ten requests a second, one client needs seconds to see a loss rate, and 200 windows of one request still overflow the queue.
A dozen deliveries ended a congestion, which released the whole backlog. The signal missed first retransmissions, but counted a connection that was still being established, and a host that was only late.
Meanwhile each stalled request started look-ups, which tripled the packets.

**Fix.**

- The clients of one I/O thread share one window, and take turns. It starts at the number of requests that were being delivered, loses one for each loss, and applies until no request waits.
- A loss is a retransmission that the peer has not reported as a duplicate (D-SACK), so a stalled virtual machine causes none. A tenth of the replies must be losses, from two fifths of the nodes or from 32.
- While the link loses packets, an unacknowledged request to a node that still answers others gets no look-up and no resend. After 1 s it leaves the window.

| `--fault link --link-mbit 4`, one run each | Before | The window alone | And no look-ups or resends |
|---|---|---|---|
| Queue of 100 ms: failed inserts of 20,000 | 9,072 | 2,130 | 759 |
| Of those, unknown outcomes | 7,722 | 12 | 1 |
| Closed connections | 2,287 | 4 | 0 |
| Longest write, ms | 5,085 | 5,001 | 5,000 |
| Queue of 10 ms: failed inserts | Not run | 12,158 | 1,508 |
| Closed connections | 2,134 in the earlier entry | 1,278 | 1 |

Writes that wait for the window share requests, so more are stored than the link's 1,300 requests a second.

**Cost.** One hash table update for each reply, and a system call for each new connection and each reply that takes over 200 ms.

## A start with too little CPU time

**Symptom.** 200 TLS writers that started on a fifth of a core failed 16,675 and 13,784 of about 40,000 inserts, and opened 3,502 and 3,058 connections instead of 2,400.

**Cause.** Their own slow handshakes looked like slow seeds, so they pinged more seeds. Each also opened its next leader's connection while hundreds of handshakes waited for the CPU.

**Fix.** While handshake steps queue up, a client pings no further seed, and keeps its relay instead of connecting to a leader.
Two runs opened 2,382 and 2,331 connections, and failed 6,278 and 16,878 inserts, so the gain in failures is within the noise.

**Failovers** with the same command failed no insert, and the longest took 680 ms with `zone-kill`, 779 with `zone-pause` and 1,254 with `zone-cut-off` (one run each).

## What remains

- Those 2,400 handshakes alone need over a second of a core, so such a start still fails 6,000 to 17,000 inserts in seven runs, most of them unsent. A connected writer on 0.13 cores failed none before the change.
- On 0.04 cores, a writer keeps its connections and refuses most calls, but some return up to 2 s late: [k20](k20-saturated-client-returns-late.md).
- **Many threads behind one link still collapse,** since each has its own window and too few replies. With the 200 writers on 100 threads, 9,862 inserts failed and 1,977 connections closed, against 9,401 and 2,221 before.
  The earlier patch's gap between requests, with the new loss signal, is the next thing to try. `ThreadWhoseRequestsAreAllLostPausesBetweenThem` is the expected failure, for the window's lower bound only.

**Tests.** `RequestSlotsTest`, `CongestedLinkTest`, `SocketActivityTest` and `TlsClientKeepsItsRelaysWhileItsHandshakesWaitForTheCpu`.
