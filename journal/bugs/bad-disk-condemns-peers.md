# bad-disk-condemns-peers: one disk that returned wrong bytes made both intact replicas count as damaged

**Found by:** an independent model-run test of the fixes for damage and disks.

**Symptom:** One node's disk flipped a bit in every read for 20 s. Both peers of all six groups then counted as damaged and refused every repair,
until a restart.

**Cause:** The bad node fetched a repair, read its copy back wrongly, and reported damage. The source believed it without reading its own file.

**Fix:** The source verifies the reported file, and counts as damaged only if that fails.

**Test:** `GroupDiskTest.RecipientWhoseDiskDamagesItsCopiesMarksNoSourceAsDamaged`.
