/* Change windows after all disks of a group return to an earlier copy. change_windows.pml has the
 * rules for lagging replicas, erasures and wrong clocks; here all wall clocks are right.
 *
 * One key is observed, and moves between two groups. Its owner is reverted once, between two
 * windows, to any earlier clock. Other consumers advance either clock at any time.
 *
 * The promise: a window delivers a write that followed the reversion. If the copy had clock 0,
 * it also undoes the reverted changes.
 *
 * Each mutant removes one rule, and must violate an assertion.
 *
 * mutant: TERM_KEEPS_CLOCK
 * mutant: CLOCK_START_MARKS_NOTHING
 * mutant: ACTIVATION_MARKS_NOTHING
 * mutant: HANDOFF_DROPS_UNTRACKED_TIME
 * mutant: HANDOFF_DROPS_HISTORY_START
 * mutant: TARGET_KEEPS_CLOCK
 */

#define MAX_TIME 5
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte wall_time = 1;
byte clock[2];         /* Logged. Zero until a window asks for it. */
byte history_start[2]; /* Of the leader: no reversion has affected its keys since. */
bool is_paused[2];     /* Writes wait for the term's clock entry. */

byte owner, commit_time, untracked_time;
byte since;            /* The consumer's cursor. Zero before its first window. */
bool is_delivery_due;
bool has_reverted;

inline log_wall_time(group) {
  untracked_time = (clock[group] == 0 && group == owner && !CLOCK_START_MARKS_NOTHING
                        -> history_start[group] : untracked_time);
  clock[group] = wall_time;
  is_paused[group] = false
}

inline start_term(group) {
  history_start[group] = wall_time;
  is_paused[group] = clock[group] != 0 && !TERM_KEEPS_CLOCK
}

inline hand_off(source, target) {
  if
  :: (clock[source] != 0 || clock[target] != 0) && !TARGET_KEEPS_CLOCK -> log_wall_time(target)
  :: else
  fi;
  clock[target] = MAX(clock[target], clock[source]);
  if
  :: clock[source] == 0 && clock[target] != 0 && !ACTIVATION_MARKS_NOTHING ->
     untracked_time = history_start[source]
  :: clock[source] != 0 && HANDOFF_DROPS_UNTRACKED_TIME -> untracked_time = 0
  :: else
  fi;
  history_start[target] =
      MAX(history_start[target], (HANDOFF_DROPS_HISTORY_START -> 0 : history_start[source]));
  owner = target
}

active proctype System() {
  byte value;

end:
  do
  :: atomic { wall_time < MAX_TIME -> wall_time++ }
  :: atomic { log_wall_time(0) }
  :: atomic { log_wall_time(1) }
  :: atomic { start_term(0) }
  :: atomic { start_term(1) }
  :: atomic { !is_paused[owner] -> commit_time = clock[owner]; is_delivery_due = true }
  :: atomic { value = owner; hand_off(value, 1 - value); value = 0 }
  :: atomic { !has_reverted ->
       has_reverted = true;
       select(value : 0 .. clock[owner]);
       clock[owner] = value;
       commit_time = 0;
       untracked_time = 0;
       is_delivery_due = value == 0;
       value = 0;
       start_term(owner) }
  /* A window. If it cannot advance the clock, it names the old one. */
  :: atomic { clock[owner] != 0 ->
       assert(!is_delivery_due || commit_time >= since || untracked_time >= since);
       is_delivery_due = false;
       select(value : 1 .. clock[owner]); /* The lowest clock of its pieces. */
       since = MAX(since, value);
       value = 0 }
  od
}
