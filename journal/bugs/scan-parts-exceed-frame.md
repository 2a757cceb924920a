# scan-parts-exceed-frame: A scan's reply exceeded a frame if its parts had large versions or long bounds

**Found by** an independent model-run test of the fix for [many-versions-exceed-frame](many-versions-exceed-frame.md), and a model-run review of its first fix.

**Symptom.** With values of 1 MiB that are overwritten, nodes built replies of up to 49 MB. A retry usually hid that, but with one node down and
data directories on overlayfs, 3 of 10 scans ended as `unavailable`. After the first fix, a request for 8,192 intervals with keys of 1 KiB still got a reply of 37 MB.
That request was built by the test: the library sends about 2,048 intervals at most, and no failing scan of it was shown.

**Cause.** Each part was bounded, but a reply took the results of all eight concurrent reads, even after its budget was spent. The first fix limited the blocks to 24 MiB.
It ignored the bounds of each piece and run, 2 KiB each with long keys, and the refusals of unowned regions, whose number had no limit.

**Fix.** A reply counts its metadata. It starts no read beyond 4 MiB of it, of which unowned regions get half, and omits a result that would take blocks and metadata beyond 16 MiB,
unless that has its first blocks. The client asks again for what a reply omits.

**Cost.** An omitted result is read twice. With keys of 1 KiB, a reply has about 1,000 parts instead of 4,096.

**Tests.** `LargeReplyTest.ConcurrentPartsOfAScanFitAFrame` failed on three seeds of eight, which it now uses. `LongKeyReplyTest.BoundsOfManyPartsAndGapsFitAFrame` fails without the second fix.
With the metadata limit lowered to 400 bytes, so that the omissions are frequent, 60 simulator seeds passed.
No test isolates the metadata's share in the limit of 16 MiB, which needs about 4 MiB of it and several concurrent reads of large versions in one reply.
