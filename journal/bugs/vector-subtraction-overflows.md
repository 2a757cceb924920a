# vector-subtraction-overflows: The AVX2 digit kernel had a signed overflow (fixed)

**Found by:** the first run of `format_test` under UBSan after the [vector decoder](../vector-decoder.md) was written, before its release.

**Symptom:** The test aborted with a signed integer overflow in `SplitIntoDigits`. No decoded record was wrong.

**Cause:** The kernel subtracted with the `operator-` of `__m256i`, which has signed 64-bit lanes. The lanes past a column's last row hold arbitrary values.

**Fix:** It uses the subtraction intrinsics, which wrap around.

The scratch arena and the buffer pool also hid overruns from AddressSanitizer, since they return parts of larger allocations. They now poison every byte that was not requested, and idle buffers.
With that, 5.3 million fuzzer inputs and 26,000 random blocks, each damaged in eleven ways, showed no overrun. Removing the padding of the strings is reported.

**Test:** `ColumnCodecTest.AllInstructionSetsAgreeOnIntactAndDamagedBlocks` in the `asan` preset.
