# replaced-machines-outvote-cluster: Once as many machines were lost as were running, a power loss no longer healed

**Found by** an independent model-run test of 0.7.0.

**Symptom.** After four replacements in a cluster of four, `config set` failed, and a reboot of all nodes left every group unconfirmed.

**Cause.** The lease shed lost hosts, but restart confirmation, settings and the choice of observers counted every known one.

**Fix.** All three leave out the hosts that [the lease excludes](../counted-hosts.md). A setting or a revocation is still sent to them, and they are named if they do not answer.

**Cost.** With `--no-membership-lease`, a node sheds hosts without a renewal, so restart confirmation protects less. Such nodes need `--powered-off`.

**Tests.** `AgedClusterTest.PowerLossHealsAfterEveryMachineWasReplaced`, `spec/counted_hosts.pml`.
