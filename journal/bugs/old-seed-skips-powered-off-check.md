# old-seed-skips-powered-off-check: A seed of 0.7.0 accepted a forced recovery without `--powered-off`

**Found by** a model-run test of the fix, before its release.

**Symptom.** During an upgrade, the command line of 0.8.0 declared two of three nodes dead, also with a wrong `--remaining-nodes`.

**Cause.** Only the node checked, and 0.7.0 ignores both arguments.

**Fix.** The preview of 0.8.0 says that it has checked them. Otherwise the command line requires `--powered-off`, and compares the number with `status`.

**Limit.** A seed of 0.7.0 still removes a node that has the only retained copy.

**Test.** `test_seed_of_the_previous_release_needs_the_power_off_options`.
