# old-release-destroys-upgraded-directory: 0.5.0 started on a directory of 0.6.0 and deleted its segment files

**Found by** an independent model-run test of the upgrade steps.

**Symptom.** All nodes of a 0.6.0 cluster ran 0.5.0 for six seconds. With 0.6.0 again, as the changelog advised, ranges had no owner and their segment files were gone.

**Cause.** 0.6.0 changed the format of the checkpoint's state, but `identity`, the one file whose version stops a start, kept version 2.

**Fix.** Each start raises `identity` to version 4 before any replica runs, and 0.5.0 refuses that. On a full disk it overwrites the file in place.

**Cost.** A full copy-on-write disk refuses that too, and keeps 0.5.0 out only from about a second after space returns.

**Test.** `DowngradeTest`.
