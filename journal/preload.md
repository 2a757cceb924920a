# Preloading a large cluster

## Problem

500 million records must reach 600 servers in five minutes, starting from one bucket: 1.7 million a second. The first
preload reached 171,000 a second on 10 servers, 355,000 on 100, and under 150,000 on 600.

It advanced all routes together, as live traffic does, in batches of four chunks of 250 records. Reading it gave four
reasons why that cannot scale; they were not measured separately.

- Each route had one append point, and the top route holds 8% of the records: 133,000 a second on one group.
- The 2% of late records in a chunk lie in up to five other key ranges, so a batch became some 24 requests.
- A loader had one window for all groups, which filled up with the batches of the slowest.
- Every loader started with 3 MB in flight. With 128 loaders, that is 400 MB sent to the first bucket.

## Options

| Option | Verdict |
|---|---|
| Pre-split the file | The target is growth from one bucket |
| Build segment files and ingest them | A second write path, which no user of the insert API would exercise |
| Load the top routes at several time positions | Leaves the other three problems |
| **Cut the history, in key order, into equal ranges, and load each as a stream** | Chosen |

The dataset can list any key range, late records included, so a batch has adjacent keys and is one request. A stream has
one batch pending, and grows it from 16 to 1,024 records while answers take under 150 ms. That is a slow start for the
first bucket, and a slow group holds back only its own streams.

On six one-core nodes of a busy machine, 3 million records took 4.5 s against 5.8 s (one run each). So few nodes show
little of the problem. On [600 machines](fleet-early-results.md), 500 million records took 56 s from one bucket. Placement had
changed too, so that is the gain of both.

## Price

Preloaded late records arrive in key order, so they form no overlay runs. Live traffic still adds them to old buckets.
