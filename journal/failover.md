# Failover

## Problem

When a leader fails, writes to its groups stall. The targets are 0.1 s if the process dies, 0.6 s if
it goes silent, no failed request, scan p99 under 50 ms throughout, and no election without a fault.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Noticing a dead process | The connection reset starts a pre-vote. It is harmless if wrong, since the other follower refuses | A shorter timeout for everything: an ordinary scheduling delay would depose leaders |
| Noticing silence | Six ticks of 50 ms; a stalled process skips ticks | Wall-clock timeouts: a node that was paused would suspect all of its peers at once |
| A slow disk | Heartbeats are answered without the disk; a leader whose sync takes a second hands over | Heartbeats behind the sync: one shared slow disk would cause elections everywhere |
| Scans meanwhile | The [read barrier](read-barrier.md) needs no leader | |
| A node that returns | It reports that it is still applying its log, and gets no reads or leadership until then | Judging by its log alone, as the first version did: the log matches at once, and the new leader would then replay it while writes wait |

## The protocol's share

`FailoverTest` runs the real node and client in simulated time, with ten seeds per fault. No request
failed.

| Fault | Longest write |
|---|---|
| Killed | 5 to 11 ms |
| Stopped with a leadership transfer | 5 to 9 ms |
| Paused, without power, or cut off from its peers | 253 to 353 ms |

## Real processes

`bench/failover.py --client-cores 0 --preload 2000000 --insert-rate 20000 --scan-rate 150
--insert-threads 4`: 12 nodes on a 32-core VM that other jobs were using (load average about 50 or
more). This is not the target's 70% of the sustainable load. With no fault at all, the longest write
of 20 s took 106 and 126 ms.

| Fault | Longest write, ms | History scans, p99 over 5 s, ms | Failed |
|---|---|---|---|
| SIGKILL | 112, 187, 279, 395 | 15, 22, 45, 47 | 0 |
| SIGSTOP | 403, 483 | 13, 47 | 0 |
| SIGTERM | 116 | 22 | 0 |
| Rebuild | 25 | 13 | 0 |

There was no election in those 40 s without a fault. The ten-minute run was not made. Left out of the
table are two runs in which the load generator's single I/O thread saturated, and a SIGTERM and a
rebuild during which 1,000 other nodes started on the machine (802 and 1,808 ms, and 1,445 writes
refused as overloaded or left unknown).

**The kill target is missed**, although the protocol needs 10 ms. One cause is outside it: Linux
frees a killed process's memory before it closes the sockets. For a test process, the peer saw the
close after 10 ms with 50 MiB resident, 52 ms with 300 MiB and 254 ms with 1,000 MiB, but after 10 ms
with 1,000 MiB in huge pages. The election timeout caps this delay. Running the nodes with
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` should therefore help, but gave 150, 379 and 299 ms, so it is
not a default. In the last two of those runs, writes in the following five seconds also took over
200 ms, so the comparison needs a quiet machine.
