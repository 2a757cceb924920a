# year-interval-starts-in-december: `--interval 1y` counted the last days of December with the next year (fixed)

**Found by** an independent model-run test of 0.7.0.

**Symptom.** The rows started on 2025-12-26 and 2026-12-26.

**Cause.** A year was 365 days, counted from 2001.

**Fix.** An interval in years is refused, as one in months is. The manual states the origin of the others.

**Test.** `test_command_line_refuses_an_invalid_query`.
