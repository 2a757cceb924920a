# What each change gained on the fleet

Runs of [the fleet benchmark](fleet-benchmark.md) against its reference commit, in the order in which they were made. Four figures with slashes
are the four scan size classes, in ms.
