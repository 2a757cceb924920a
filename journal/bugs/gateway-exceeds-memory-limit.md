# gateway-exceeds-memory-limit: A gateway kept freed memory beyond its limit (fixed)

**Found by:** an independent model-run test of queries and HTTP.

**Symptom:** With `--memory-limit 256MiB`, four callers that went from large groups to sparse columns took a gateway to 258 to 294 MiB in four runs. A node with that limit stayed below it.

**Cause:** The allocator keeps freed memory for 5 s, and a query of another kind allocates other sizes on other threads. Only `rpstore server` shortened that time when memory ran short.

**Fix:** The gateway runs the same `MemoryRetentionPolicy`. The four runs peak at 162 to 210 MiB.

**Test:** `test_gateway_keeps_its_memory_limit_over_different_large_queries`.
