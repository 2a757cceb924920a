# salvage-needs-symbolic-links: `salvage` reported intact copies as corrupt if `--output` had no symbolic links

**Found by** an independent model-run test of 0.7.0.

**Cause.** It linked each segment into a work directory, and blamed the copy for every error but a full disk.

**Fix.** It copies a file that it cannot link. Any I/O error of the output ends the command with `cannot write to --output`.

**Tests.** `test_output_needs_no_symbolic_links` and `test_failing_output_is_no_damage_of_a_copy`.
