# scrubber-reads-page-cache: the scrubber checked the page cache, and missed damage on the disk

**Found by** an independent model-run test of 0.7.0.

**Symptom.** A sector of a cached segment file was zeroed on the device. Two passes and `verify` found nothing.

**Cause.** All checks of whole files used buffered reads, which also kept the pages cached.

**Fix.** `OpenMode::kUncached` reads with `O_DIRECT`. The scrubber, `verify`, `StateVerifier`, the rebuild from parity and the check of a fetched snapshot use it.
Intact cached pages [restore the file](deleted-segment-never-refetched.md). A file system that refuses direct I/O or its alignment gets buffered reads, so that `EINVAL` is never taken for damage.

**Cost.** Those checks read from the device: up to the scrub rate all the time, and each fetched snapshot once.

**Tests.** `RuntimeContractTest.UncachedFileReadsUnalignedRanges` checks the reads. Damage below the page cache needs a loop device, which the suite cannot mount, so only the finder's script shows that.
