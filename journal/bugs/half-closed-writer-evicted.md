# half-closed-writer-evicted: at the connection limit, a half-closed writer lost its response

**Found by:** a model-run review of the fix for abandoned-writes-block-healthz.

**Symptom:** With all connection slots taken by idle clients, a caller that shut down its sending side after a `PUT` got no response.

**Cause:** A half-closed connection looks disconnected, and those were closed before any idle one.

**Fix:** Both kinds are in one list, and the one that has waited longest is closed. A half-closed caller now loses its response only if every
older connection is busy; the outcome of its write is then unknown, as after any lost connection.

**Test:** `test_half_closed_writer_outlasts_idle_connections`.
