# backup-url-is-local-path: A backup to a URL went to a local directory (fixed)

**Found by** a model-run trial of bugs that were reported against other stores.

**Symptom.** `rpstore backup s3://bucket/nightly` printed "Backup complete" and wrote `./s3:/bucket/nightly`. In a container, that backup is lost with the container.

**Cause.** Every path went to the file system as given, and a URL is a valid relative path.

**Fix.** The command line refuses a value that starts with `SCHEME:/` in every option that takes a path, also in the server's configuration file. An option's name decides
whether it takes one, so a new `--something-dir` is covered without a call that could be forgotten. `./s3:/bucket` still names such a directory.

**Test.** `test_url_is_not_taken_for_a_path`.
