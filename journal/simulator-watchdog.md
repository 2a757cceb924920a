# Ending a simulator seed that makes no progress

A seed had 120 s of CPU time, ten times that under ASan, so that a livelock would end. Block loads then made some seeds heavy: they create thousands of 4 KiB buckets, which scans cross while the buckets move.
`upgrade` seed 2 took 87 s, and about 1,060 s under ASan, so a slower machine would have failed it. Seed 7300000003 exceeded the limit in `upgrade` and `data-loss`, and passes in about 130 and 150 s.

| Option | Result |
|---|---|
| Make those scans cheaper | The right gain, but not done. The profile is flat: replies, barriers, planning and reads each take 6 to 13%. A cold scan of 75,000 buckets also sends 23,000 to 36,000 requests, for an unknown reason |
| Fewer block loads, or a higher limit | Hides the heavy seeds, or keeps the dependence on the machine's speed |
| **Abort when a minute of CPU time advances the simulated time by less than a second** | A program with a stopped clock aborted after 60 s. No schedule changes |

The watchdog no longer fails a seed that is only slow, and does not cover the construction of the first simulated cluster. `upgrade` seed 2 is now the longest step of CI.
