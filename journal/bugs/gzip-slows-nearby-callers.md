# gzip-slows-nearby-callers: Unchanged HTTP programs became five times slower (fixed)

**Found by:** an independent model-run test of queries and HTTP.

**Symptom:** Many HTTP libraries send `Accept-Encoding: gzip` unprompted. A scan of 50,000 records (13 MB) from a node on loopback then took 178 ms at the median and 216 at most, with decoding.

**Fix:** A node sends a body of over 128 KiB plain instead of in gzip if the connection's handshake took under 2 ms. The same scan takes 32 and 46 ms (15 alternating requests each, three nodes and the caller on four cores).
`identity;q=0` overrides the rule. It does not apply to a gateway or to a node with `--public-urls`, whose peer is often a proxy, or to zstd, which costs half as much and which `curl --compressed` asks for.

**Not built:** Sending stored deflate blocks while the socket keeps up would measure the link itself. Both sides would still compute a CRC of the whole body, and a buffering proxy would look like a fast link.

**Cost:** A nearby caller on a slow link gets plain bodies, as from 0.6.0, unless it overrides the rule.

**Test:** `test_node_gzips_a_large_result_for_a_nearby_caller_only_if_it_insists`. No test has a distant caller, since the test machine cannot delay packets.
