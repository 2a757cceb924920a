# The last fleet runs of 0.7.0

## Questions that one machine cannot answer

1. Are the failures of [the cold start on 408 servers](fleet-without-amplification.md#second-run) rpstore's, and which messages cause them? With more than 256 machines, this network delays a packet to a peer that has been idle for 30 s.
   So 200 servers with all 3,400 writers are the largest cluster without that delay, and each has the connections and the request rate of one of 408. The same run shows why replicas move in a steady load.
2. Do backups and restores scale with their shards, and what do they cost the scans? On one machine, the shards and the servers share its cores. Sixteen shards need 16 client machines, and 48 servers give each of them three.
3. What does the release do on the largest cluster available, with the customer's number of records per server, and after a real power loss?

## Sharded backups

`backup.toml` ran once on 48 one-core servers (8dc7ae1d, TLS), under 24,000 inserts and 480 scans a second. Each shard had a four-core writer machine and its local disk as the target. No request failed, and the restore inserted all 245 million records.

| Shards at once, of 16 | Million records | Seconds: median shard; slowest | Million records/s of a shard: median; range |
|---|---|---|---|
| Backup, 1 | 11 | 5.7 | 1.9 |
| Backup, 4 | 42 | 7.8; 26 | 1.4; 0.3 to 1.8 |
| Backup, 16 | 245 | 10; 21 | 1.4; 0.4 to 2.3 |
| Restore, 16, into a new cluster | 245 | 101; 124 | 0.12; 0.09 to 0.28 |

The slowest backup shard ran on a machine that had stalled for 40% of the time before the run. The restore's shards ended together, whatever their size, so the cluster limited it.

Two of the four dispatchers lost 16 to 36% of their time to their hosts, and had a p99 of 440 to 840 ms in every period. The other two had these, for all classes together:

| | Steady load before | 4 shards, first 8 s | 16 shards, first 12 s | Steady load before | Restore, first 75 s |
|---|---|---|---|---|---|
| Scan p99, ms | 26; 47 | 24; 30 | 88; 86 | 44; 38 | 69; 77 |

**Scaled to 40 billion records on 600 servers,** which is arithmetic: the servers deliver them in 5 minutes, and take them in 27. But a route is never divided among shards, and the workload's busiest has about 8% of the records.
At the best rate above, its shard needs 23 minutes, so **the 15 minutes are missed** for such a skew. At the 1.4 million records/s of [one unhindered restore](block-loads.md), it needs 38 instead of 30; several `restore` commands can divide a route by time.
Scans stayed within 1.5 times with one shard for 12 servers, which would copy the other routes in about 11 minutes. With one for three servers, and during the restore, they **did not** (1.8 to 3.4, and 1.6 to 2.0 times). Only the number of shards limits the rate.

## The relays' window

Question: on those 200 servers, most failed inserts were refused by the relays of the three busiest routes. Do the two changes that help in the model also help there? The model's earlier gain for a cold start had not appeared on real machines, and it has no TCP acknowledgments.

## The last build

Question 3, on the frozen code: `whole-load` with a power loss, and then the variant `whole-fleet` of `real-size`, on 600 servers or the most that are available.
