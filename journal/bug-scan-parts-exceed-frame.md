# scan-parts-exceed-frame: A scan's reply exceeded a frame if several of its parts had large versions

**Found by** an independent model-run test of the fix for [many-versions-exceed-frame](bug-many-versions-exceed-frame.md).

**Symptom.** With values of 1 MiB that are overwritten, nodes built replies of up to 49 MB. A retry usually hid that, but with one node down and
data directories on overlayfs, 3 of 10 scans ended as `unavailable`.

**Cause.** Each part was bounded, but a reply took the results of all eight concurrent reads, even after its budget was spent.

**Fix.** A reply omits a result that would take it beyond 24 MiB, unless that is its first. The client asks again for what a reply omits.

**Cost.** Such a part is read twice.

**Test.** `LargeReplyTest.ConcurrentPartsOfAScanFitAFrame`. Without the fix it failed on three seeds of eight, which it now uses.
