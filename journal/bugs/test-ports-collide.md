# test-ports-collide: parallel tests could take each other's ports

**Found by** CI: `NameResolverTest.ConnectionReachesTheSecondAddressIfTheFirstIsSilent` failed under TSan with `listen: Address already in use`.

**Cause.** `PickFreeAddress` closed its socket before the test listened, so a parallel test could get the same port. It also checked only
127.0.0.1, while that test listens on 127.0.0.2 too. The failure did not repeat in 480 runs of the test. A script that made the same calls in eight
processes collided 195 times in 900,000 rounds, 35 times with that message. The cause of the CI run is inferred from this.

**Fix.** The function binds the wildcard address exclusively, sets `SO_REUSEADDR` afterwards, and keeps the socket until the process exits.
With those calls the script had no collision in 1,000,000 rounds. `test_local_cluster.py` drew its ports at random from 222 ranges;
each pytest worker now has its own.

**Test.** None: the fault was in the tests' own fixture.
