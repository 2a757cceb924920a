# scrubber-skips-unreferenced-bytes: the scrubber missed damage that makes a snapshot fail

**Found by:** an independent model-run test, by reading the code; a unit test confirmed that the damage went unreported.

**Symptom:** Damage in a replaced table or in the trailer of a segment file stayed unnoticed until a rebuild. On both survivors, it would delay that rebuild.

**Cause:** The scrubber verified the tables in use, but the recipient of a snapshot verifies whole files.

**Fix:** The periodic pass verifies whole files against their trailers, with the recipient's code. A range that a client reports is still verified by table.

**Cost:** A pass also reads the garbage, about 6% more. Damage is reported at the end of its file.

**Test:** `StoreFaultTest.PeriodicScrubReportsDamageOutsideTheTables`.
