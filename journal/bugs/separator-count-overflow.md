# separator-count-overflow: a value with thousands of separators overflowed a signed counter

**Found by:** an independent model-run review of the code, and then reproduced.

**Symptom:** A build with UndefinedBehaviorSanitizer aborted in the column encoder. Stored values were right, since the count only groups
similar rows.

**Cause:** `CountSeparators` counted in a vector of signed bytes.

**Fix:** The bytes are unsigned, and wrap around.

**Test:** `BlockCodecTest.ValuesMayHaveThousandsOfSeparators`, in the `asan` build.
