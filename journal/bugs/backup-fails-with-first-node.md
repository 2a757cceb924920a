# backup-fails-with-first-node: A backup failed if one node was killed as it started (fixed)

**Found by:** one run of `test_killed_backups_nodes_and_restores_leave_a_whole_chain`, which ended with `unavailable: ADDRESS: Connection reset by peer`.

**Cause:** By reading, `Administer` finds a running node and then sends its command once. A backup first asks for the cluster id that way.

**Fix:** That request is repeated once. A backup of an unreachable cluster thus fails after two timeouts. Other read-only commands, such as `status`, are still sent once.

**Test:** That test, which meets the race only rarely.
