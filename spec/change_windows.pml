/* Change windows over the range of two groups, with lagging replicas, leader changes, handoffs,
 * erasures, interrupted windows, one forced recovery and arbitrary wall clocks.
 *
 * A group's log makes each of its steps atomic. A replica that has passed a read barrier has
 * applied the last entry that affects the key, but any number of the later clock entries may be
 * missing. A leader proposes any clock value, and its successor may discard the proposal.
 *
 * One key is observed. The other keys and hash slots affect it only through their pieces, which
 * come before and after its own, and through erased intervals that include it. The mirror's copy
 * is one bit, set while it equals the stored record, so writes and windows are unbounded.
 *
 * The promise: after a window, the mirror equals the store at the key, unless that has changed
 * since the window began.
 *
 * Each mutant removes one rule, and must violate an assertion.
 *
 * mutant: CLOCK_FOLLOWS_LEADER
 * mutant: PIECE_NAMES_PROPOSED_CLOCK
 * mutant: CLOCK_READ_AFTER_PIN
 * mutant: CURSOR_EXCLUDES_CLOCK
 * mutant: CURSOR_TAKES_HIGHEST_CLOCK
 * mutant: RESUME_FORGETS_CLOCK
 * mutant: RESUME_IGNORES_ERASURES
 * mutant: SERVE_WITHOUT_CLOCK
 * mutant: HANDOFF_DROPS_TIME
 * mutant: HANDOFF_DROPS_ERASURES
 * mutant: DECISION_HAS_CLOCK_AT_FREEZE
 * mutant: OVERFLOW_DROPS_ERASURE
 * mutant: ERASURE_WITHOUT_REREAD
 * mutant: RECOVERY_KEEPS_CLOCK
 * mutant: RECOVERY_MARKS_NOTHING
 */

#define MAX_CLOCK 3
#define NO_CLOCK 7
#define NO_OWNER 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

mtype = {IDLE, FROZEN, COMMITTED};

byte clock[2];       /* Logged. Zero until a window asks for it. */
byte proposed_clock; /* In the log of group 0's leader, but not committed. */

byte owner;
bool is_stored;
byte commit_time;
byte listed_time;   /* Of the newest erased or lost interval that includes the key, or zero. */
byte barrier_clock; /* The owner's clock at the last entry that affected the key. */

mtype phase = IDLE;
byte source, decision_clock;
bool has_recovered;

bool is_mirrored;
bool is_mirror_current = true;
bool has_changed; /* Since the window began. */

#define HAS_CLOCK(group) (clock[group] != 0 || SERVE_WITHOUT_CLOCK)

inline write_key(stores) {
  is_stored = stores;
  commit_time = (stores -> clock[owner] : 0);
  listed_time = (stores -> listed_time : clock[owner]);
  barrier_clock = clock[owner];
  is_mirror_current = !stores && !is_mirrored;
  has_changed = true
}

inline apply_clock(group, value) {
  clock[group] = (CLOCK_FOLLOWS_LEADER -> value : MAX(clock[group], value))
}

active proctype Cluster() {
end:
  do
  :: atomic { phase == IDLE -> write_key(true) }
  :: atomic { phase == IDLE -> write_key(false) }
  :: proposed_clock = 1
  :: proposed_clock = 2
  :: proposed_clock = MAX_CLOCK
  :: proposed_clock = 0 /* The leader changes. */
  :: atomic { proposed_clock != 0 -> apply_clock(0, proposed_clock); proposed_clock = 0 }
  :: apply_clock(1, 1)
  :: apply_clock(1, 2)
  :: apply_clock(1, MAX_CLOCK)
  /* A full list replaces its oldest entries by their hull, with the newer time. */
  :: atomic { owner != NO_OWNER -> listed_time = (OVERFLOW_DROPS_ERASURE -> 0 : clock[owner]) }
  :: atomic { phase == IDLE ->
       phase = FROZEN;
       source = owner;
       decision_clock = (DECISION_HAS_CLOCK_AT_FREEZE -> clock[source] : 0) }
  :: atomic { phase == FROZEN -> phase = IDLE; source = 0; decision_clock = 0 } /* Abort. */
  :: atomic { phase == FROZEN ->
       phase = COMMITTED;
       owner = NO_OWNER;
       decision_clock = (DECISION_HAS_CLOCK_AT_FREEZE -> decision_clock : clock[source]) }
  :: atomic { phase == COMMITTED ->
       owner = 1 - source;
       clock[owner] = MAX(clock[owner], decision_clock);
       barrier_clock = clock[owner];
       commit_time = (HANDOFF_DROPS_TIME -> 0 : commit_time);
       listed_time = (HANDOFF_DROPS_ERASURES -> 0 : listed_time);
       phase = IDLE;
       source = 0;
       decision_clock = 0 }
  /* The survivor has any older state. Only here must a wall clock be right: it is ahead of every
   * value that the lost entries had. */
  :: atomic { !has_recovered && phase == IDLE && clock[owner] < MAX_CLOCK ->
       has_recovered = true;
       clock[owner] = (RECOVERY_KEEPS_CLOCK -> 1 : clock[owner] + 1);
       if
       :: write_key(true)
       :: write_key(false)
       fi;
       commit_time = 0;
       listed_time = (RECOVERY_MARKS_NOTHING -> 0 : clock[owner]) }
  od
}

/* The consumer's saved cursor. */
bool has_cursor, is_past_key;
byte since, lowest_clock = NO_CLOCK;

inline add_piece_clock(value) {
  lowest_clock = (CURSOR_TAKES_HIGHEST_CLOCK && lowest_clock != NO_CLOCK -> MAX(lowest_clock, value)
                                                                          : MIN(lowest_clock, value))
}

active proctype Consumer() {
  byte piece_clock;
  bool needs_reread;

end:
  do
  :: atomic { HAS_CLOCK(0) -> add_piece_clock(clock[0]) } /* The pieces of other keys. */
  :: atomic { HAS_CLOCK(1) -> add_piece_clock(clock[1]) }
  :: atomic { !is_past_key && owner != NO_OWNER && HAS_CLOCK(owner) ->
       if
       :: piece_clock = clock[owner]
       :: barrier_clock != 0 -> piece_clock = barrier_clock /* A lagging replica. */
       :: PIECE_NAMES_PROPOSED_CLOCK && owner == 0 -> piece_clock = MAX(clock[0], proposed_clock)
       fi;
       needs_reread = has_cursor && listed_time != 0 && listed_time >= since &&
                      !(RESUME_IGNORES_ERASURES && since == 0);
       if
       :: is_stored && commit_time >= since -> is_mirrored = true; is_mirror_current = true
       :: else
       fi
     }
     atomic { owner != NO_OWNER ->
       piece_clock = (CLOCK_READ_AFTER_PIN -> clock[owner] : piece_clock);
       if
       :: needs_reread ->
          is_mirrored = is_stored && (!ERASURE_WITHOUT_REREAD || commit_time >= since);
          is_mirror_current = is_mirrored == is_stored
       :: else
       fi;
       if
       :: add_piece_clock(piece_clock); is_past_key = true
       :: skip /* The consumer crashes after it has applied the batch, before it saves the cursor. */
       fi;
       has_cursor = true;
       piece_clock = 0;
       needs_reread = false
     }
  :: atomic { RESUME_FORGETS_CLOCK && lowest_clock != NO_CLOCK -> lowest_clock = NO_CLOCK }
  :: atomic { is_past_key && lowest_clock != NO_CLOCK ->
       assert(has_changed || is_mirror_current);
       since = MAX(since, lowest_clock + CURSOR_EXCLUDES_CLOCK);
       is_past_key = false;
       lowest_clock = NO_CLOCK;
       has_changed = false }
  od
}
