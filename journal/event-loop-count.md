# The number of event loops

## Question that one machine cannot answer

How do throughput, CPU time per insert and scan p99 scale with `--threads` on three servers with eight cores each? Their 24 cores and the load generator do not fit on one machine of 32.
