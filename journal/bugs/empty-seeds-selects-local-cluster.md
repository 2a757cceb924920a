# empty-seeds-selects-local-cluster: An empty environment variable selected the default (fixed)

**Found by** a model that tried public bug reports of other stores on 0.6.0.

**Symptom.** `RPSTORE_SEEDS="$FAILED_LOOKUP" rpstore erase-range --route R17` erased the route on the local cluster, with exit status 0.

**Cause.** CLI11 ignores an empty variable. The same kind of fault had other forms: an empty `RPSTORE_CLUSTER_ID` or `cluster_id=""` dropped the check of the cluster,
an empty TLS directory selected plain TCP, and `--zone ""` or `zone = ""` put a node in no zone.

**Fix.** An empty variable, option, Python argument or value in the configuration file is an error. Only data may be empty: a value, a key bound or a prefix. An empty option
used to override the environment or the file, so that is gone too.

Two cases stay. An empty `TZ` conventionally means UTC, and is not this program's variable. A C++ string member that is empty cannot be told from one that is not set;
an empty id in the seeds, as in `"@db1:7400"`, can, and is refused.

**Tests.** `test_empty_variable_selects_no_default`, `test_empty_server_option_selects_no_default` and `test_python_client_takes_the_id_from_its_seeds_and_no_empty_default`.
