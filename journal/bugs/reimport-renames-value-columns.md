# reimport-renames-value-columns: Each export and import added `value.` to some columns

**Found by** an independent model-run test of 0.7.0.

**Symptom.** `value.time` came back as `value.value.time`, and `value.time>0` then matched nothing.

**Cause.** The export prefixes a member that has a built-in name, and the import stored the prefix.

**Fix.** With `--route-column route --time-column time --id-column id`, a row that starts with these columns loses the prefix again. A fallback in the queries was rejected, because nodes of 0.7.0 would evaluate it differently.

**Cost.** Such a JSON line is not stored verbatim.

**Tests.** `test_second_export_equals_the_first`.
