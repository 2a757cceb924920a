# The last fleet runs of 0.7.0

## Questions that one machine cannot answer

1. Are the failures of [the cold start on 408 servers](fleet-without-amplification.md#second-run) rpstore's, and which messages cause them? With more than 256 machines, this network delays a packet to a peer that has been idle for 30 s.
   So 200 servers with all 3,400 writers are the largest cluster without that delay, and each has the connections and the request rate of one of 408. The same run shows why replicas move in a steady load.
2. Do backups and restores scale with their shards, and what do they cost the scans? On one machine, the shards and the servers share its cores. Sixteen shards need 16 client machines, and 48 servers give each of them three.
3. What does the release do on the largest cluster available, with the customer's number of records per server, and after a real power loss?
