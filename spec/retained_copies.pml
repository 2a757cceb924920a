/* The copies that keep a forced recovery from destroying an acknowledged write.
 *
 * The lost majority of generation 0 has acknowledged the entries 1 to ENTRY_COUNT. The survivor has
 * any prefix of them, and so has the missed replica, which returns at any time after the recovery.
 * That replica may restart and forget its commit index. The recovered group may release its range to
 * an owner with an older copy, and may retire. The recovery need not know any member of the missed
 * replica. A copy is written in its own step, which a full disk may delay without limit. A log is
 * the count of its entries of generation 0: nomination.pml has the elections and commits.
 *
 * Checked: each entry that the survivor or the missed replica had stays in a replica, in a durable
 * copy, or in the pinned files of a pending one. The survivor does not restart while its base is
 * pending; docs/guide/salvage.md states that limit.
 *
 * mutant: NOMINEE_RETAINS_NO_BASE
 * mutant: FAILED_BASE_IS_DROPPED
 * mutant: REMOVAL_DROPS_A_PENDING_BASE
 * mutant: TRUNCATION_RETAINS_NOTHING
 * mutant: TRUNCATION_PRECEDES_THE_COPY
 * mutant: SNAPSHOT_RETAINS_NOTHING
 * mutant: DIVERGED_REPLICA_RETAINS_NOTHING
 * mutant: REMOVAL_RETAINS_NOTHING
 * mutant: RETIREMENT_RETAINS_NOTHING
 * mutant: ONLY_A_DEAD_MEMBER_KEEPS_A_RETIRED_COPY
 */

#define ENTRY_COUNT 3
#define MAX(left, right) ((left) > (right) -> (left) : (right))

mtype = {NO_ACTION, INSTALL_SNAPSHOT, DELETE_REPLICA};

byte required_count;
/* The survivor. Its group has `group_count` of the entries until it releases the range. */
byte survivor_count, group_count, pending_base, base_copy;
bool is_nominated, is_released, is_retired;
/* The missed replica, on disk. */
byte missed_count, missed_copy, retired_copy;
bool predates_recovery = true, has_dead_member;
/* The missed replica, in memory. It is stopped while `pending_action` waits for the copy. */
byte commit_index, pending_copy;
bool is_diverged, is_pending_copy_retired, may_discard_copy;
mtype pending_action = NO_ACTION;

#define IS_MISSED_RUNNING (is_nominated && predates_recovery && pending_action == NO_ACTION)

inline stop_missed_replica(action, retains_copy) {
  pending_action = action;
  if
  :: retains_copy -> pending_copy = missed_count
  :: else
  fi
}

inline adopt_recovered_log() {
  missed_count = group_count;
  predates_recovery = false
}

active proctype check_entries() {
end:
  atomic {
    required_count > MAX(MAX(group_count, MAX(pending_base, base_copy)),
                         MAX(missed_count, MAX(missed_copy, retired_copy))) -> assert(false)
  }
}

init {
  atomic {
    select(survivor_count : 0 .. ENTRY_COUNT);
    select(missed_count : 0 .. ENTRY_COUNT);
    select(commit_index : 0 .. missed_count);
    if
    :: has_dead_member = true
    :: skip
    fi;
    group_count = survivor_count;
    required_count = MAX(survivor_count, missed_count)
  }
end:
  do
  /* The survivor and its group. */
  :: d_step {
       !is_nominated -> is_nominated = true;
       pending_base = (NOMINEE_RETAINS_NO_BASE -> 0 : survivor_count)
     }
  :: d_step { pending_base > 0 -> base_copy = pending_base; pending_base = 0 }
  :: d_step { FAILED_BASE_IS_DROPPED && pending_base > 0 -> pending_base = 0 }
  /* Otherwise the removal of the survivor waits for its base, and changes nothing here. */
  :: d_step { REMOVAL_DROPS_A_PENDING_BASE && is_nominated -> pending_base = 0 }
  :: d_step { is_nominated && !is_released -> is_released = true; group_count = 0 }
  :: d_step { is_nominated -> is_retired = true }

  /* The first entry of the new generation has the index survivor_count + 1. */
  :: d_step {
       IS_MISSED_RUNNING && !is_diverged ->
       if
       :: missed_count <= survivor_count -> adopt_recovered_log()
       :: missed_count > survivor_count && commit_index > survivor_count -> is_diverged = true
       :: else ->
          if
          :: TRUNCATION_RETAINS_NOTHING || missed_copy == missed_count -> adopt_recovered_log()
          :: else ->
             pending_copy = missed_count;
             if
             :: TRUNCATION_PRECEDES_THE_COPY -> adopt_recovered_log()
             :: else
             fi
          fi
       fi
     }
  :: d_step {
       IS_MISSED_RUNNING ->
       stop_missed_replica(INSTALL_SNAPSHOT, (is_diverged -> !DIVERGED_REPLICA_RETAINS_NOTHING
                                                          : !SNAPSHOT_RETAINS_NOTHING))
     }
  :: d_step {
       IS_MISSED_RUNNING ->
       stop_missed_replica(DELETE_REPLICA, (is_diverged -> !DIVERGED_REPLICA_RETAINS_NOTHING
                                                        : !REMOVAL_RETAINS_NOTHING))
     }
  :: d_step {
       IS_MISSED_RUNNING && is_retired ->
       stop_missed_replica(DELETE_REPLICA, (is_diverged -> !DIVERGED_REPLICA_RETAINS_NOTHING
                                                        : !RETIREMENT_RETAINS_NOTHING));
       is_pending_copy_retired = !is_diverged
     }

  /* The disk of the missed replica. */
  :: d_step {
       pending_copy > 0 ->
       if
       :: is_pending_copy_retired -> retired_copy = pending_copy; may_discard_copy = true
       :: else -> missed_copy = pending_copy
       fi;
       pending_copy = 0
     }
  :: d_step {
       pending_action != NO_ACTION && pending_copy == 0 ->
       adopt_recovered_log();
       missed_count = (pending_action == DELETE_REPLICA -> 0 : missed_count);
       pending_action = NO_ACTION
     }
  /* Every key has an owner. A forced recovery has declared some node dead, so the copy stays. */
  :: d_step {
       may_discard_copy && ONLY_A_DEAD_MEMBER_KEEPS_A_RETIRED_COPY && !has_dead_member ->
       retired_copy = 0
     }
  /* A restart. */
  :: d_step {
       commit_index = 0;
       pending_copy = 0;
       pending_action = NO_ACTION;
       is_diverged = false;
       is_pending_copy_retired = false;
       may_discard_copy = false
     }
  od
}
