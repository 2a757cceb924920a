# A memory limit that holds

## Problem

`--memory-limit` accepted 32 MiB, but below 256 MiB it only sized the buffers. HTTP traffic and an insert overload had
each been measured [alone](http-limits.md) against 256 MiB. Together they exceeded it.

## Measurements

Three local nodes, on a 32-core machine with a load average of 13 to 30. Each figure is `VmHWM` of the node that serves HTTP, in MiB, in one run.
The loads follow each other without a restart: 60 concurrent HTTP scans of 50,000 records; eight POSTs of 25,000 records; 1,000,000
inserts/s offered in batches of 100, for 6 to 12 s; and all three at once. An idle node has 17 MiB. In every row, bulk writes yield above 80% of the limit.

| Limit | Freed memory is kept, above half of the limit | Scans | POSTs | Inserts | All |
|---|---|---|---|---|---|
| 64 | 25 ms | 82, 86 | 97, 98 | 155, 170 | Stopped unfinished |
| 128 | 25 ms | 110, 118 | 114, 121 | 174, 162 | 207; one stopped unfinished |
| 128 | Not at all | 108 | 86 | 132 | 178 |
| 256 | 25 ms | 156, 153 | 140, 158 | 243, 244 | **277, 274** |
| **256** | **Not at all** | 140, 168, 166 | 137, 146, 155 | 197, 207, 210 | 232, 224, 230 |
| 640, four threads | Not at all | 248 | 304 | 501 | 515 |

We had taken 25 ms for prompt. As we understand mimalloc, only the thread that freed a page releases it, at a later allocation, so
a worker that goes idle keeps its peak. The periodic collection covers the event loops only. The delay is now zero when
over half of the limit is resident and less than 256 MiB of it is left. At 256 MiB that stored 2.40 million records in 8 s against 2.49, in one pair of runs.

With that change and 256 MiB, the largest node had 206 MiB under the overload with one node paused, 224 while that one caught up,
210 under 320,000 unbatched inserts/s offered by 104 clients, and 221 during an import of 60 KB values.

## Limits below 256 MiB

| Option | Verdict |
|---|---|
| Apply the feedback to every limit | Measured above: 64 MiB is exceeded by more than twice, and 128 MiB by 39% |
| Scale every fixed bound with the limit | Not tried. One frame may have 32 MiB and one HTTP body 8 MiB, so the size limits of requests would depend on the node |
| Stop writes above the limit | Not tried. A node whose caches and deduplication table alone exceed it would never resume |
| Accept the limit with a warning | The node starts, and its container is killed at the first peak |
| **Refuse it, and size the buffers with `--buffer-memory`** | A configuration with a small limit needs one edit. Tests and many-process benchmarks keep the buffers that they had |

The minimum grows by 128 MiB with each thread. That was measured with one and with four.

The limit is kept by budgets and feedback, and no allocation fails at it. Nodes with many groups or thousands of TLS connections were not measured at the minimum.
