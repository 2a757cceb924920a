# CTest includes this file after it has listed the tests. It starts those with the highest COST
# first, and a new build directory has no measured costs. Under ASan the longest tests take minutes,
# so a late start of one would leave the other CPUs idle. run_ctest.sh prints the slow tests.
foreach(test IN LISTS simulation_test_TESTS)
  if(test MATCHES "HotRouteThatChanges|LeadershipsSettleAfterANodeIsLost|QuorumReturnsAfterTheTime")
    set_tests_properties("${test}" PROPERTIES COST 4 LABELS long)
  elseif(test MATCHES "(HotRoute|SpreadPolicy|UnequalDisks|Elasticity|Failover|MassFailure)Test"
         OR test MATCHES "(Saturation|WriteRelay|RetentionCluster)Test")
    set_tests_properties("${test}" PROPERTIES COST 3)
  else()
    set_tests_properties("${test}" PROPERTIES COST 1)
  endif()
endforeach()
