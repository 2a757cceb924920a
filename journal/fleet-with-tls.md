# The fleet with TLS, against a probe

## Questions that one machine cannot answer

1. On 100 one-core machines with all 5,000 writers and TLS, where does the time of a scan go before the work on stalls, congestion and placement? On loopback a packet is ten times cheaper, no host quota stalls a node, and 500,000 connections do not fit beside the servers.
2. Does the membership lease hold on such machines, through the cold start and the loss of a zone?
3. After that work, how far is each size class from the best probe strategy in the same seconds?
