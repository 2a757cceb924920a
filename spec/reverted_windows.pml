/* Change windows after all disks of a group return to an earlier copy. change_windows.pml has the
 * rules for lagging replicas, erasures and wrong clocks; here all wall clocks are right.
 *
 * One key is observed, and moves between two groups. Its owner is reverted once, between two
 * windows, to any earlier clock. Other consumers advance either clock at any time.
 *
 * The promise: a window delivers a write that followed the reversion. If the copy's clock was below
 * the cursor, it also reports the key as lost.
 *
 * Each mutant removes one rule, and must violate an assertion.
 *
 * mutant: CLOCK_ENTRY_MARKS_NOTHING
 * mutant: ACTIVATION_MARKS_NOTHING
 * mutant: HANDOFF_DROPS_GAPS
 * mutant: HANDOFF_DROPS_HISTORY_START
 * mutant: TARGET_KEEPS_CLOCK
 * mutant: WINDOW_PRECEDES_CLOCK_ENTRY
 */

#define MAX_TIME 5
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* The times above `low` and up to `high`, one bit each. */
#define GAP(low, high) ((high) > (low) -> (2 << (high)) - (2 << (low)) : 0)
/* An entry states the age of the history, not its start. */
#define GAP_END(time, group) ((time) - (wall_time - history_start[group]))

byte wall_time = 1;
byte clock[2];         /* Logged. Zero until a window asks for it. */
byte history_start[2]; /* Of the leader's replica: no reversion has affected its keys since. */

byte owner, commit_time, gaps;
byte since;            /* The consumer's cursor. Zero before its first window. */
bool is_delivery_due, is_loss_due;
bool has_reverted;

inline log_wall_time(group) {
  gaps = gaps | (group == owner && !CLOCK_ENTRY_MARKS_NOTHING
                     -> GAP(clock[group], history_start[group]) : 0);
  clock[group] = wall_time
}

inline hand_off(source, target) {
  if
  :: (clock[source] != 0 || clock[target] != 0) && !TARGET_KEEPS_CLOCK -> log_wall_time(target)
  :: else
  fi;
  clock[target] = MAX(clock[target], clock[source]);
  gaps = (HANDOFF_DROPS_GAPS -> 0 : gaps);
  if
  :: clock[target] != 0 && !ACTIVATION_MARKS_NOTHING ->
     gaps = gaps | GAP(clock[source], GAP_END(clock[target], source))
  :: clock[target] == 0 && !HANDOFF_DROPS_HISTORY_START ->
     history_start[target] = MAX(history_start[target], history_start[source])
  :: else
  fi;
  owner = target
}

active proctype System() {
  byte value;

end:
  do
  :: atomic { wall_time < MAX_TIME -> wall_time++ }
  :: atomic { log_wall_time(0) }
  :: atomic { log_wall_time(1) }
  /* A replica that has restarted or joined becomes the leader. */
  :: atomic { history_start[0] = wall_time }
  :: atomic { history_start[1] = wall_time }
  :: atomic { commit_time = clock[owner]; is_delivery_due = true }
  :: atomic { value = owner; hand_off(value, 1 - value); value = 0 }
  :: atomic { !has_reverted ->
       has_reverted = true;
       select(value : 0 .. clock[owner]);
       clock[owner] = value;
       commit_time = 0;
       gaps = 0;
       is_delivery_due = false;
       is_loss_due = value < since;
       value = 0;
       history_start[owner] = wall_time }
  /* A window. If it cannot advance the clock, it names the old one, unless that is below the
   * cursor. */
  :: atomic { clock[owner] != 0 && (clock[owner] >= since || WINDOW_PRECEDES_CLOCK_ENTRY) ->
       assert((gaps >> since & 1) || !(is_loss_due || (is_delivery_due && commit_time < since)));
       is_delivery_due = false;
       is_loss_due = false;
       select(value : 1 .. clock[owner]); /* The lowest clock of its pieces. */
       since = MAX(since, value);
       value = 0 }
  od
}
