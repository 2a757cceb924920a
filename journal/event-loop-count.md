# The number of event loops

## Problem

Many users would buy three large machines. `--threads` defaulted to 1, its help said "use one for each core", and neither had been
measured with eight loops: three such servers and their load generator do not fit on one machine.

## Measurement

`bench/fleet/scenarios/threads.toml` at 172d635c, one run of each count: three servers with eight cores and `--memory-limit 16GiB`, eight client
machines, TLS. These virtual machines tunnel their packets in software, and their hosts took 12 to 33% of the median server's time and up to 74% of a writer's.
With one loop, the servers were 46% busy, of which rpstore was 7 points. So the rates are lower bounds, and each packet weighs more than on real hardware.

| Loops | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 20,000 inserts and 400 scans a second: scan p99 over all sizes, ms | 105 | 57 | 54 | 53 |
| The three servers' cores at that load | 1.7 | 2.2 | 2.6 | 3.3 |
| 5,000 writers in a closed loop, beside those scans: inserts/s | 63,000 | 85,000 | 77,000 | 29,000, with 892 failures |
| CPU time per insert, scans included, µs | 46 | 61 | 86 | 247 |
| Sockets per server | 5,200 | 10,400 | 16,700 | 16,300 |
| Batches of 100: records/s | 194,000 | 251,000 | 416,000 | 243,000 |
| CPU time per record, µs | 12 | 17 | 18 | 32 |

- **Eight loops ran out of file descriptors.** Every client connects to each loop, so 5,000 writers need 40,000 sockets, and the machines allowed 20,000 descriptors.
  821 of the failures said "at its limit of open files". Four loops were at the limit too, so the two unbatched rates say little about the loops.
- **Eight loops on eight cores are slower without that limit too.** The batched run had 2,900 sockets. It needed 85,000 packets a second for fewer records
  than four loops stored with 54,000, because a batch is divided among twice as many leaders. The kernel took 35% of the machine and the host 17%, and a node with fewer than two cores per loop
  sends large replies on the loop itself. These causes were not separated.
- The preload on four loops resent 21,386 of 5 million records, 19,898 of them refused as `overloaded` by the client's own flow control. None was lost.
- On one machine, without a tunnel, four loops gave [3.3 to 3.5 times](threads.md#two-causes-inside-the-product) the rate of one.

## Decision

| Default | For | Against |
|---|---|---|
| One loop per core | | The worst result above |
| Half of the cores, at most four | Halves the scan p99 above, and doubles the batched rate | A node cannot lower the count without being rebuilt. It would rise in the middle of a rolling upgrade, or with a larger machine, multiply the sockets of thousands of clients, and divide the default 2 GiB. Several nodes on one machine would each count all of its cores |
| **One loop** | The least CPU time per insert in every row. It can be raised at any restart | A large machine stays mostly idle until its operator reads the sizing |

The default stays 1, because the error of too few loops takes a restart to correct and that of too many a rebuild of every node. The help text, the sample configuration and the manual now
recommend half of the cores, up to four. The systemd unit allows 524,288 descriptors instead of 65,536, which eight loops and 7,000 clients would have used up.
