/* Handoff of key ranges among three groups, with splits, merges, writes and leader changes.
 *
 * A group's log makes each of its steps atomic, so replicas are not modelled. A request or reply
 * that was sent once can be received at any later time, any number of times, or never. The key
 * space has two keys, and a range is a bit mask of them. A copy of a record is one bit, set while
 * the copy equals the last acknowledged write, so the number of writes is unbounded. The target's
 * record of attempts is one bit for each; its compaction to a low-water mark is not modelled.
 *
 * In half of the behaviours the two keys are two hash slots of one key range. A handoff of one is
 * then a spread or a gather: it needs no split, and joins the bucket that the target already has.
 *
 * One range erasure is retried forever, and must execute at most once on each key. When its client
 * has finished it, any group may learn that, and replace the results with its finished set.
 *
 * Each mutant removes one rule, and must violate an assertion.
 *
 * mutant: WRITE_IGNORES_FREEZE
 * mutant: SKIP_DELTA
 * mutant: DROP_DEDUPLICATION
 * mutant: NEW_LEADER_CONTINUES
 * mutant: REPLY_IGNORES_ATTEMPT
 * mutant: TARGET_TIMES_OUT
 * mutant: ACCEPT_REPEATED_OFFER
 * mutant: ACCEPT_OFFER_OVER_COPY
 * mutant: MERGE_IN_HANDOFF
 * mutant: SPLIT_WHILE_FROZEN
 * mutant: OFFER_ERASES_ALL_SLOTS
 * mutant: ABORT_ERASES_ALL_SLOTS
 * mutant: FINISH_ERASES_ALL_SLOTS
 * mutant: RESULT_COVERS_ALL_SLOTS
 * mutant: GATHER_DROPS_DEDUPLICATION
 * mutant: GATHER_WHILE_FROZEN
 * mutant: DROP_FINISHED_SET
 * mutant: REPLACE_FINISHED_SET
 */

#define GROUP_COUNT 3
#define ATTEMPT_COUNT 3
#define ALL_KEYS 3
/* A bit of a deduplication table: the erasure is in its client's finished set. */
#define FINISHED 4

#define UNION(range) (range(0) | range(1) | range(2))

mtype = {STREAMING, FROZEN, COMMITTED, ABORTED, STAGED, PREPARED};

typedef Group {
  byte owned;
  bool is_split; /* It owns both keys, as two buckets. */
  byte current;  /* The keys whose stored record is the last one written. */
  byte results   /* The keys on which its deduplication table records the erasure, or FINISHED. */
}

typedef Attempt {
  byte source, target, range;
  /* In the source's log. */
  mtype phase;
  bool was_frozen, finished;
  /* In the source leader's memory, and then in its requests. */
  byte snapshot_current, delta, delta_current;
  byte carried_results;
  bool carries_split;
  bool carries_stale_epoch; /* The range's buckets changed after Freeze had listed them. */
  /* In the target's log. */
  mtype target_phase;
  bool seen;
  /* The replies that the target has sent. */
  bool offer_acknowledged, preparation_acknowledged, decision_acknowledged
}

Group groups[GROUP_COUNT];
Attempt attempts[ATTEMPT_COUNT];
byte attempt_count;
bool file_created, keys_are_slots;
byte erased_keys;
hidden byte i;

/* Ranges of group g. */
#define FROZEN_BY(a) (attempts[a].source == g && attempts[a].phase == FROZEN -> attempts[a].range : 0)
#define STREAMED_BY(a) \
  (attempts[a].source == g && attempts[a].phase == STREAMING -> attempts[a].range : 0)
#define STAGED_BY(a) (attempts[a].target == g && attempts[a].target_phase -> attempts[a].range : 0)
#define COPY_OF(a)                                                                     \
  (attempts[a].source == g && attempts[a].phase == COMMITTED && !attempts[a].finished \
       -> attempts[a].range : 0)

#define IS_WRITABLE(key) \
  ((groups[g].owned & key) && (WRITE_IGNORES_FREEZE || !(UNION(FROZEN_BY) & key)))
#define CAN_ERASE(key) (IS_WRITABLE(key) && !(groups[g].results & (key | FINISHED)))
#define CAN_BEGIN(keys)                                               \
  (attempt_count < ATTEMPT_COUNT && (groups[g].owned & keys) == keys && \
   (attempt_count == 0 || (erased_keys & 2)) &&                       \
   (groups[g].owned == keys || groups[g].is_split || keys_are_slots) && \
   !((UNION(FROZEN_BY) | UNION(STREAMED_BY)) & keys))

/* The keys that a step meant for `keys` affects, if `mutant` makes it ignore slots. */
#define WIDEN_IF(mutant, keys) (mutant && keys_are_slots && (keys) -> ALL_KEYS : (keys))

/* The steps that group g takes by itself. */
#define g _pid

inline write_key(key) {
  for (i : 0 .. GROUP_COUNT - 1) { groups[i].current = groups[i].current & ~key }
  groups[g].current = groups[g].current | key;
  for (i : 0 .. ATTEMPT_COUNT - 1) {
    attempts[i].snapshot_current = attempts[i].snapshot_current & ~key;
    attempts[i].delta = attempts[i].delta | (STREAMED_BY(i) & key);
    attempts[i].delta_current = (attempts[i].delta_current & ~key) | (STREAMED_BY(i) & key)
  }
  skip
}

inline erase_key(key) {
  assert(!(erased_keys & key));
  erased_keys = erased_keys | key;
  groups[g].results = groups[g].results | WIDEN_IF(RESULT_COVERS_ALL_SLOTS, key)
}

inline begin_handoff(keys, group_offset) {
  attempts[attempt_count].source = g;
  attempts[attempt_count].target = (g + group_offset) % GROUP_COUNT;
  attempts[attempt_count].range = keys;
  attempts[attempt_count].phase = STREAMING;
  attempts[attempt_count].snapshot_current = groups[g].current & keys;
  attempt_count++
}

inline change_buckets() {
  groups[g].is_split = !groups[g].is_split;
  for (i : 0 .. ATTEMPT_COUNT - 1) {
    attempts[i].carries_stale_epoch = attempts[i].carries_stale_epoch || FROZEN_BY(i)
  }
  skip
}

active [GROUP_COUNT] proctype run_group() {
end:
  do
  :: d_step { /* Searched first, so the two mutants that need splits skip it. */
       g == 0 && !file_created && !MERGE_IN_HANDOFF && !SPLIT_WHILE_FROZEN -> keys_are_slots = true
     }
  :: d_step {
       g == 0 && !file_created ->
       file_created = true;
       groups[g].owned = ALL_KEYS;
       groups[g].current = ALL_KEYS
     }
  :: d_step { IS_WRITABLE(1) -> write_key(1) }
  :: d_step { IS_WRITABLE(2) -> write_key(2) }
  :: d_step { CAN_ERASE(1) && keys_are_slots && erased_keys -> erase_key(1) }
  :: d_step { CAN_ERASE(2) -> erase_key(2) }
  :: d_step { groups[g].owned && erased_keys == ALL_KEYS -> groups[g].results = FINISHED }
  :: d_step { /* Split. */
       groups[g].owned == ALL_KEYS && !keys_are_slots &&
       !groups[g].is_split && (SPLIT_WHILE_FROZEN || !UNION(FROZEN_BY)) -> change_buckets()
     }
  :: d_step { /* Merge. */
       groups[g].is_split && !UNION(FROZEN_BY) &&
       (MERGE_IN_HANDOFF || !UNION(STREAMED_BY)) -> change_buckets()
     }
  :: d_step { CAN_BEGIN(1) -> begin_handoff(1, 1) }
  :: d_step { CAN_BEGIN(2) -> begin_handoff(2, 1) }
  :: d_step { CAN_BEGIN(ALL_KEYS) -> begin_handoff(ALL_KEYS, 1) }
  /* By symmetry, the first attempt needs only one choice of target. */
  :: d_step { attempt_count > 0 && CAN_BEGIN(1) -> begin_handoff(1, 2) }
  :: d_step { attempt_count > 0 && CAN_BEGIN(2) -> begin_handoff(2, 2) }
  :: d_step { attempt_count > 0 && CAN_BEGIN(ALL_KEYS) -> begin_handoff(ALL_KEYS, 2) }
  od
}
#undef g

/* The steps of one attempt, at its source and at its target g. */
#define this attempts[_pid - GROUP_COUNT]
#define g this.target
#define IS_ANY_PREPARED(a) (attempts[a].target == g && attempts[a].preparation_acknowledged)

/* Shrinks the state space by resetting a field that no later step reads, except in two mutants. */
#define RESET_IF_DEAD(field) field = (ACCEPT_REPEATED_OFFER || REPLY_IGNORES_ATTEMPT -> field : 0)

inline reset_transfer() {
  RESET_IF_DEAD(this.snapshot_current);
  RESET_IF_DEAD(this.offer_acknowledged);
  RESET_IF_DEAD(this.was_frozen);
  RESET_IF_DEAD(this.delta);
  RESET_IF_DEAD(this.delta_current);
  RESET_IF_DEAD(this.carried_results)
}

active [ATTEMPT_COUNT] proctype run_attempt() {
end:
  do
  :: d_step { /* The target stages the snapshot. */
       this.phase && !this.target_phase && (ACCEPT_REPEATED_OFFER || !this.seen) &&
       !((groups[g].owned | UNION(STAGED_BY)) & this.range) &&
       (ACCEPT_OFFER_OVER_COPY || !(UNION(COPY_OF) & this.range)) ->
       this.seen = true;
       this.target_phase = STAGED;
       groups[g].current =
           (groups[g].current & ~WIDEN_IF(OFFER_ERASES_ALL_SLOTS, this.range)) | this.snapshot_current;
       this.offer_acknowledged = true;
       RESET_IF_DEAD(this.snapshot_current)
     }
  :: d_step { /* A new leader has no delta. The real one therefore aborts. */
       NEW_LEADER_CONTINUES && this.phase == STREAMING -> this.delta = 0; this.delta_current = 0
     }
  :: d_step { /* Freeze. */
       this.phase == STREAMING && this.offer_acknowledged ->
       this.phase = FROZEN;
       this.was_frozen = true;
       this.carries_split = groups[this.source].is_split && this.range == ALL_KEYS;
       this.carried_results =
           groups[this.source].results &
           ((DROP_DEDUPLICATION -> 0 : this.range) | (DROP_FINISHED_SET -> 0 : FINISHED))
     }
  :: d_step { /* The target prepares. */
       this.target_phase == STAGED && this.was_frozen ->
       groups[g].current = (SKIP_DELTA -> groups[g].current
                                        : (groups[g].current & ~this.delta) | this.delta_current);
       groups[g].results =
           (groups[g].results & (REPLACE_FINISHED_SET -> ALL_KEYS : ALL_KEYS | FINISHED)) |
           (GATHER_DROPS_DEDUPLICATION && keys_are_slots && groups[g].owned -> 0 : this.carried_results);
       groups[g].results = (groups[g].results & FINISHED -> FINISHED : groups[g].results);
       this.target_phase = PREPARED;
       this.preparation_acknowledged = true;
       reset_transfer()
     }
  :: d_step { /* Commit. */
       this.phase == FROZEN &&
       (this.preparation_acknowledged || (REPLY_IGNORES_ATTEMPT && UNION(IS_ANY_PREPARED))) ->
       assert(groups[this.source].owned == this.range || groups[this.source].is_split ||
              keys_are_slots);
       assert(!this.carries_stale_epoch);
       groups[this.source].owned = groups[this.source].owned & ~this.range;
       groups[this.source].is_split = false;
       this.phase = COMMITTED
     }
  :: d_step { /* Abort: a refusal, a timeout or a new leader. */
       this.phase == STREAMING || this.phase == FROZEN -> this.phase = ABORTED
     }
  :: d_step { /* The target logs the decision. */
       this.phase == COMMITTED || this.phase == ABORTED ->
       if
       :: this.phase == COMMITTED && this.target_phase == PREPARED ->
          groups[g].is_split = !keys_are_slots && (groups[g].owned || this.carries_split);
          for (i : 0 .. ATTEMPT_COUNT - 1) { /* A gather raises the epoch of the target's slots. */
            if
            :: keys_are_slots && GATHER_WHILE_FROZEN && FROZEN_BY(i) ->
               attempts[i].carries_stale_epoch = true
            :: keys_are_slots && !GATHER_WHILE_FROZEN && (FROZEN_BY(i) || STREAMED_BY(i)) ->
               attempts[i].phase = ABORTED
            :: else
            fi
          }
          groups[g].owned = groups[g].owned | this.range
       :: this.phase == ABORTED && this.target_phase ->
          groups[g].current = groups[g].current & ~WIDEN_IF(ABORT_ERASES_ALL_SLOTS, this.range)
       :: else
       fi;
       this.target_phase = 0;
       this.seen = true;
       this.decision_acknowledged = true;
       reset_transfer();
       RESET_IF_DEAD(this.carries_split);
       RESET_IF_DEAD(this.preparation_acknowledged)
     }
  :: d_step { TARGET_TIMES_OUT && this.target_phase -> this.target_phase = 0 }
  :: d_step { /* Finish. */
       this.decision_acknowledged && !this.finished ->
       groups[this.source].current =
           groups[this.source].current &
           ~WIDEN_IF(FINISH_ERASES_ALL_SLOTS, (this.phase == COMMITTED -> this.range : 0));
       this.finished = true;
       RESET_IF_DEAD(this.source);
       RESET_IF_DEAD(this.target);
       RESET_IF_DEAD(this.range);
       RESET_IF_DEAD(this.phase)
     }
  od
}

#define OWNED_BY(group) groups[group].owned
#define STALE_IN(group) (groups[group].owned & ~groups[group].current)
#define ACTIVATABLE_BY(a) \
  (attempts[a].phase == COMMITTED && attempts[a].target_phase == PREPARED -> attempts[a].range : 0)
#define HAS_ONE_OWNER_AT_MOST (OWNED_BY(0) + OWNED_BY(1) + OWNED_BY(2) == UNION(OWNED_BY))
#define IS_NO_KEY_ORPHANED ((UNION(OWNED_BY) | UNION(ACTIVATABLE_BY)) == ALL_KEYS)
#define FALSE_RESULTS_OF(group) (groups[group].results & ALL_KEYS & ~erased_keys)

#define INVARIANTS \
  (HAS_ONE_OWNER_AT_MOST && IS_NO_KEY_ORPHANED && !UNION(STALE_IN) && !UNION(FALSE_RESULTS_OF))

active proctype check_invariants() {
end:
  d_step { file_created && !INVARIANTS -> assert(INVARIANTS) }
}
