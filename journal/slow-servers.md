# Slow servers on the fleet

## Question that one machine cannot answer

Does slowing one, two or three replicas of the busiest route cause the lasting saturation of [408 servers](fleet-with-tls.md#408-servers), and which messages sustain it?
On loopback a packet is ten times cheaper, and does not take precedence over the process that should answer it. The smallest cluster with that route's rate and its ten groups has about 60 servers.

**It does not,** on machines that are otherwise 45% busy (`slow-servers`, 422ed455, one run). No request failed, and every group was normal within 5 s of the end of its fault.

| Replicas that lose 60% of their CPU time for 20 s | None | The leader | Both followers | All three |
|---|---|---|---|---|
| Scan p99 of all classes in the worst 10 s, ms | | 30 | 43 | 166 |
| Longest insert, ms | | 432 | 317 | 814 |

The slowed servers received 500 to 1,300 messages a second, mostly writes, and at most 81 scan requests. So the state needs a deeper or longer stall than this.
