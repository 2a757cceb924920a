# bulk-loaders-get-refused: Many loaders are refused, and reach 70% of the rate of four (open)

**Found by** the benchmarks of 0.7.0. [bulk-loaders](../bulk-loaders.md) shows which refusals are inevitable.

All figures are model-run: `bench/bulk_loaders.py --records 3000000 --threads 8`, on eight cores of a loaded machine.

| Thousand records/s; million refused | Timeout of 2 s | 20 s |
|---|---|---|
| 4 loaders | 396; 0 (four threads) | 383; 0 |
| 256 loaders | 283; 3.0 and 250; 3.6 | 291; 0 and 280; 0 and 248; 0 |
| 256 loaders that never pause their block encoding | 285; 2.8 and 260; 3.1 | 277; 0 and 306; 0 |

**The refusals** follow from the timeout: 1.15 million pending records need 4 s at that rate. They do not cause the lower rate, which is the same without them.

**Wrong guesses for the rate.** The pause after blocks that were unpacked changes nothing, as the last row shows. Neither do outdated owners: the leaders counted 3,001,450 mutations for 3,000,000 records.

**Remaining lead.** With 256 loaders the nodes received 6,179 credit requests instead of 984, and 8,760 writes instead of 5,773. A credit is renewed with a reply only while nobody waits.
So each write of many loaders keeps its share of the limit for one more round trip, through the link's queue. That was not tested, and no fix was built.

**Test.** None, since it needs links with limited rates, and compares two throughputs.
