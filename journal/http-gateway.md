# The gateway, and compressed responses

**Problem.** Only a node served HTTP, so formatting a large scan took the cores of a replica, and each process that faced users held a `node` key.
A scan of 50,000 records was 14 MB on the wire, which is over a second at 100 Mbit/s.

## The gateway's authority

| Option | Verdict |
|---|---|
| A `node` certificate, as a node's HTTP service has | Allowed, but not needed: that key gives full control of the cluster |
| A new role that forwards the caller's identity | Not built. Nodes would have to believe it, so its key would be worth every role, and 0.6.0 would refuse it |
| Plain HTTP in front, TLS behind | Refused: anyone who connects would gain the gateway's role |
| **A client certificate that may also serve HTTPS** | Chosen. The gateway checks the caller as a node does, and the nodes check the gateway, so a request has the lower role |

`cert issue` gives `serverAuth` to a client's certificate only with `--gateway`. At first `--hosts` sufficed, which made the right to serve HTTPS a side effect. Such a key cannot pose as a node, because clients, those of 0.6.0 too, check the server's role.
Readiness uses `ping`, since `status` asks every node. Only the cluster version, which decides whether `deadline` is accepted, needs `status`, and only until the upgrade is finalized.

With 32 callers of 8 and 14 MB results, peak resident memory was 122 MiB under a limit of 128 MiB, and 207 MiB under 256 MiB. The first left no slack, so 256 MiB is the minimum.

## Compression

50,000 records with ten members, some of them random; curl on loopback without decoding; three one-core nodes, and a gateway that shares four cores with curl.
The codings alternated 15 times. Each cell is the median and the maximum in ms. The host is noisy: an earlier run gave the node's medians from 0.8 to 1.6 times these.

| Result | Bytes: none, zstd, gzip | Node: none | zstd | gzip | Gateway: none | zstd | gzip |
|---|---|---|---|---|---|---|---|
| Keys and values | 14.0, 2.4, 3.1 MB | 47, 74 | 106, 119 | 189, 205 | 19, 26 | 55, 74 | 56, 83 |
| All columns | 7.7, 2.2, 2.7 MB | 32, 55 | 56, 100 | 115, 142 | 22, 30 | 48, 71 | 61, 65 |
| Three columns | 2.8, 0.5, 0.6 MB | 17, 23 | 26, 32 | 35, 42 | 12, 14 | 21, 23 | 23, 26 |

**So compression misses 50 ms for full results, and loses on a fast link.** By these times and sizes, it pays below about 500 Mbit/s for gzip on a one-core node, and below 1 to 2.5 Gbit/s otherwise.
Browsers and many HTTP libraries ask for it unprompted. The server cannot know the link, and a loopback peer may be a proxy, so a gateway does what the caller asks. A node [spares nearby callers gzip](bugs/gzip-slows-nearby-callers.md).

- **zstd's negative levels** were rejected: `zstd -b` gave level -1 469 MB/s against 342 for level 1, but 62% more bytes.
- **gzip in parallel.** Segments of 128 KiB are deflated independently and joined into one member. zstd stays one sequential frame.
- **One pool for all sizes** was the first design. A scan of 100 records then took 21 ms at the median beside four large gzip scans, against 9 ms without compression. With a thread for small bodies it takes 2.2 ms, against 3.0 in that run, in which the pool had four threads instead of two.
- **A faster deflate library** (ISA-L, libdeflate) was not measured. It is the next step if gzip matters.
- A body is still complete before its first byte is sent. It travels in chunks, so truncation stays detectable; HTTP/1.0 therefore gets no compression. The compressor's memory is reserved, and the body is sent plain if that fails.
- **Wrong guess:** that Beast's `ext_list` parses a whole `Accept-Encoding`. In `zstd;q=0.5, gzip` it gives gzip the weight of zstd, so each element is parsed alone.
