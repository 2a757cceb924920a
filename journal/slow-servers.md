# Slow servers on the fleet

## Question that one machine cannot answer

Does slowing one, two or three replicas of the busiest route cause the lasting saturation of [408 servers](fleet-with-tls.md#408-servers), and which messages sustain it?
On loopback a packet is ten times cheaper, and does not take precedence over the process that should answer it. The smallest cluster with that route's rate and its ten groups has about 60 servers.
