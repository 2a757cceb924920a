# The fleet after the work on look-ups and the index

## Questions that one machine cannot answer

1. Do new clients still fail at the real size, under either profile, and does a zone's crash? Those failures need 300,000 buckets, over a million connections and these machines' cost per packet. `main-job.toml` runs on 600 servers, or on the most that are available.
   Its `depots` phase repeats [0.7.0's run](fleet-of-0.7.0.md#the-real-size-on-408-servers). Its `any-route` phase warms up the network's paths first, so that its failures are rpstore's own.
2. Do the load and `status` work with more than 1,024 event loops? 330 processes with four loops each never became healthy on eight cores. `many-loops.toml` runs on the same machines.
