# stream-timeout-unspecified: Scans of the command line and HTTP outlasted their timeout

**Found by** a model-run [check of 0.7.0](../checks-of-0.7.0.md).

**Symptom.** In long partitions, such scans took up to 12.8 s with a timeout of 5 s.

**Cause,** by reading. Both are streams, whose timeout starts again with each progress, and a scan may wait for several groups in turn. The guarantee named streams, but not which calls are streams.

**Decision.** The behaviour stays, and the guarantee now names them. One deadline for the whole scan would fail every export that takes longer than 5 s, and would count the time of a slow reader of the output.
A caller that needs a total bound has the library's `Scan`, and HTTP's `count=true`.

**Test.** `ScanFaultTest.StreamInALongPartitionFailsOneTimeoutAfterItsLastProgress`.
