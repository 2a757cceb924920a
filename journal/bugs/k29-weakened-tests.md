# k29-weakened-tests: Two tests had lost their strict case

**Found by** an independent model-run reading of the tests' history.

| Test | Weakness | Now |
|---|---|---|
| The burst of large scans on real nodes | It passes if one of 4,500 large scans succeeds, because their number depends on the machine | `BurstBeyondTheCapacityFailsNoScanThatStartsAfterItsTimeout` has the same load in simulated time. The throughput must rise during the burst, and no later scan may fail |
| The HTTP batch of many mutations | Its 50 keys, written 800 times each, were replaced by 35,000 keys | `BatchThatWritesFiftyKeys800TimesEndsWithTheLastValues` runs in simulated time. Over HTTP the batch passed three times in 2.1 to 2.5 s, too near its 5 s timeout for a test on a loaded machine |

Neither case showed a fault of the product.
