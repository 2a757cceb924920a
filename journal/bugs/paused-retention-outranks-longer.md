# paused-retention-outranks-longer: A paused `config set retention` overrode a later, longer period

**Found by** an independent model-run test of the fix for `longer-retention-refused-in-outage`. No release had it.

**Symptom.** The node that ran `30d` paused for 3 s in its survey. `50d` met the election, and exited with 0. Then `30d` came into force, and 100 records were deleted.

**Cause.** A period that not every range had checked raised the version only by the seconds that it added. Of two changes that read the same version, the longer one no longer won.

**Fix.** Every change takes the full version again. An available range's log, and not the version, rules out an unknown change.

**Test.** `RetentionChangeTest.PausedChangeDoesNotOverrideALongerOneThatMetAnOutage`.
