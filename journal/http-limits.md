# HTTP within the node's limits

## The problems

0.4.0 ran each API call on one of 16 blocking threads, and counted only responses that were already built.
With `--memory-limit 256MiB`, single runs of it showed:

| Load | Result |
|---|---|
| 200 concurrent scans of 50,000 records | 2.7 GB resident |
| 16 bodies of 8 MB of `[` | 7.3 GB resident |
| 40 scans of an unavailable range | A scan of a healthy route took 9 s |
| 1,020 idle connections, with 1,536 descriptors | Every node exited |
| 600 segment files, with 1,024 descriptors | The node refused all connections |

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Objection |
|---|---|
| More threads, or a limit of calls per range | Moves the limit, and a scan's ranges are unknown until it has run |
| Reserve the largest possible result before every scan | A scan of an unavailable range would hold memory instead of a thread |
| Refuse with 429 when the budget is spent | A burst would fail although waiting serves all of it |
| Pause scans that find the budget spent | Partial results can fill the budget and deadlock |
| Stream the response in chunks | Status 200 would no longer mean a complete result |
| **Reserve as records arrive. If that fails, discard them, wait for a whole reservation, and scan again** | Repeats the start of a scan |

A waiter holds nothing, so there is no deadlock, and a scan that receives nothing holds nothing either. A request
body waits in the same queue before it is read, so TCP keeps it in the sender. An eighth of the budget is only for
reservations up to 256 KiB, which overtake the queue. Bodies are parsed by the importer's streaming parser, which
builds no document and limits the depth.

## Measurements

Three nodes with `--memory-limit 256MiB`, on a 32-core machine that was also compiling. Each figure is the peak
resident size of the serving node in one run, from 41 MiB. Records have 200 bytes.

| Load | 0.4.0 | HTTP budget alone | With the client's read budget |
|---|---|---|---|
| 200 scans of 50,000 records | 1,068 MiB; 112 refused | 388 MiB; none refused | 154 MiB; none refused |
| 1,000 such scans | | | 158 MiB; none refused; 16 s |
| 16 bodies of 8 MB of `[` | See above | 56 MiB | 55 MiB |
| 16 batches of 30,000 records | 759 MiB | 159 MiB | 161 MiB |
| 8 batches of 300,000 invalid records | 3,462 MiB | 241 MiB | 162 MiB |

The HTTP budget alone was not enough for scans: replies that the node's own client has requested are outside it.
The last row's second gain came with sizing the vector of mutations once, instead of letting it double.

One after another, without a restart, the loads still exceeded the limit, and the test failed once at 261 MiB. The first
guess was the client's state for 300,000 mutations. The main cause was the allocator, which keeps a large body's memory
for every thread that has handled one.

| Variant | Peak of the sequence, MiB |
|---|---|
| Four workers; batches written in slices of 32,768 | 273, 270 |
| Four workers, and a fifth thread for batches; slices | 263, 245 |
| One worker; no slices | 220, 248 |
| One worker; slices | 201, 223 |
| The same, reserving a chunked body at once (removed) | 218, 227 |
| **One thread for large inputs, small ones inline; slices** | 204, 197, 200 |

With the last, the 200 scans peak at 143 MiB, the brackets at 64, the valid batches at 96 and the invalid ones at 123. Its
cost is that one node formats only one large result at a time. A single request is no slower. Medians in ms over one
connection, in three alternating runs:

| Request | 0.4.0 | Now |
|---|---|---|
| Get | 0.69, 0.54, 0.58 | 0.38, 0.46, 0.25 |
| Put | 1.03, 0.96, 0.97 | 0.83, 0.84, 0.83 |
| Scan of 100 | 1.04, 0.71, 0.66 | 0.57, 0.50, 0.42 |
| Scan of 50,000 | 20, 19, 20 | 17, 14, 17 |

**What remains.** A client that does not read its response, or does not send its body, keeps its reservation for up
to 30 s. With a small `--memory-limit`, other large requests wait that long. Small ones do not.

## Descriptors

Clients were accepted only on the lower half of the descriptors, but the 512 cached segment files and the 1,024 HTTP
connections did not depend on the limit. Each now gets at most an eighth of it, which changes nothing from 8,192 on
with one event loop. Refusing new HTTP connections at the limit would let idle ones fail the health checks, so the
longest idle one is closed instead.

## Columns and the dashboard

The server splits records into columns for the command line, for CSV and for the dashboard. Doing that in the browser
would be a second implementation, and `JSON.parse` rounds a 22-digit tracking number. It costs two passes over the
values. With six imported columns, as the median of 11 requests:

| Records | JSON | CSV | JSON columns | CSV columns | Count |
|---|---|---|---|---|---|
| 100 | 0.7 ms | 0.5 ms | 0.9 ms | 0.8 ms | 0.4 ms |
| 50,000 | 37 ms | 18 ms | 80 ms | 91 ms | 4 ms |

The table creates elements only for the visible rows. In one run of headless Chromium, 50,000 rows appeared about 0.2 s
after the click, and the longest task took 94 ms. With an element for every cell it took 7 s.

The status poll used to wait ten times its own duration. A poll takes 2 s exactly when a node hangs, so a second failure
appeared after 22 s. The delay is now a fixed 2 s.

## Bulk writers

`import` and `restore` gave up when one round stored nothing and no reply said `overloaded`, but an overload also causes
plain timeouts. They now give up after a time without progress, which depends on the error. To fail fast on wrong seeds,
the first version retried `unavailable` only after the same writer had had an answer. That was wrong: `restore` has one
writer per part, and still failed when the cluster paused for 20 s. The condition is now that the client's image is not empty.
