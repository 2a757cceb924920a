# zone-lease-warning-missing: `status` omitted `zone_needed_for_leases` while it listed lost or drained nodes

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A zone had two of the four counted hosts, and its loss stopped the cluster without the warning.

**Cause.** Only the zone with the most *listed* nodes was examined.

**Fix.** It is the zone with the most hosts in groups.

**Test.** `LeaseZoneTest`.
