# The real size

## Question that one machine cannot answer

With 200 million records on each server of 4 GiB, retention and cold scans, does the scan p99 stay within 1.3 times that of data in memory, also while a lost server is rebuilt?
Twenty-four such servers need 290 GB of disk, and each its own page cache and disk queue.

## A first run that measured nothing

The load of 1.64 billion records (8efb7cf6) kept the servers saturated for 280 s, and then slowed down and missed its 420 s. The file systems reported a capacity of 252 GB, of which only 24 were available,
so 10 GB of data put most servers under disk pressure: leaderships and replicas began to move between equally full servers. The next run used a file system of 20 GiB on each server.

## Result

`real-size` on 24 one-core servers (301298d1), with TLS, 12,000 inserts and 240 scans a second. The two variants ran once each, one after the other, on the same machines. No request failed, and no answer was wrong.

| Times in ms | 10 million records a server | 200 million | 200 million, while a lost server is rebuilt |
|---|---|---|---|
| Scan p50 by class | 4.7 / 6.5 / 18 / 24 | 3.6 / 5 / 15 / 20 | |
| Scan p99 by class | 33 / 43 / 88 / 116 | 21 / 26 / 48 / 58 | 34 / 37 / 68 / 105 |
| Scan p99 of all classes | 57 | 33 | 48 |
| Probe p99, small; large | 24; 54 | 7; 26 | |
| Disk time of a typical scan, smallest; largest class | 0.28; 0.5 | 0.41; 1.2 | |
| Read from disk per server | 0.9 MB/s | 3.7 MB/s | |
| Largest resident memory; data directory | 244 MiB; 0.9 GiB | 901 MiB; 12.1 GiB | |
| Handoffs in 90 s | 27 | 99 | |

**The hosts' noise decided the ratio.** The probe shows that they were twice as slow during the reference, so 0.58 times is no gain. With the first cluster's reference, 42 ms, it would be 0.8.
The direct measure is the disk time: it adds 0.1 to 0.7 ms to a typical scan, and is under 4 ms in the slowest 1%. The hosts may cache the virtual disks, so real cold reads can take longer.

The rebuild took 100 s. It raised the p99 to 1.45 times that of the minutes before it, which **misses** 1.3 if those are the reference. The median server went from 55 to 63% busy.

The load took 399 s, at 4.1 million records/s, and repeated 1,505 refused records. Every server of a fleet of 600 would take the same share, so 40 billion records fit into 15 minutes if placement spreads them as fast.
