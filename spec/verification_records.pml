/* Copies of one member's data directory, which run in turn or at the same time.
 *
 * Replicas 0 and 1 are two members that lose no data. Replicas 2 and 3 are two directories of the third,
 * each with its own witness. A directory can be overwritten by a copy of the other, crash or reboot.
 * Raft is abstracted to one log, of which each replica has a prefix. An election cuts it to the
 * winner's prefix, so it loses a committed entry exactly if Raft would. Any message may be lost, so
 * partitions need no state. The last request of a run that has ended may arrive until the next
 * election. A notice that revokes a verification only removes support, and is omitted.
 *
 * The version gate rises at any time. The original of a copy that started before that stays stopped
 * until both other members have a record, since version 0.6.0 does not tolerate it.
 *
 * Checked: every quorum of an election or a read has each committed entry. Without a copy, no record
 * supersedes a witness, unless the gate rose while that run was being verified.
 *
 * mutant: VOTES_ARE_NOT_FILTERED
 * mutant: READS_ARE_NOT_FILTERED
 * mutant: RECORD_COUNTS_WHEN_APPLIED
 * mutant: OWN_LOG_IS_IGNORED
 * mutant: POSITION_IS_TAKEN_FROM_THE_LOG
 * mutant: ONLY_POSITIONS_ARE_COMPARED
 * mutant: EVERY_ENTRY_IS_RECORDED
 * mutant: REPEATED_ENTRY_RAISES_THE_RECORD
 * mutant: MISSING_RECORD_GETS_A_NEW_POSITION
 * mutant: DELAYED_REQUEST_IS_RECORDED
 */

#define MAX_LENGTH 4
#define MAX_INCARNATION 3
#define NONE 4
#define FOUNDING 1 /* The position of the entry at `index` is index + 1. Zero is an empty value. */

#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define IS_RUN(replica) ((replica) >= 2)
#define OTHER_RUN(copy) (5 - (copy))
#define IS_RUNNING(replica) \
  (incarnation[replica] != 0 && ((replica) != stopped_original || HAVE_RECORDS))
#define HAVE_RECORDS (record_position[length[0]] != 0 && record_position[length[1]] != 0)
#define IS_SUPERSEDED(copy, index) \
  (position[copy] != 0 && (position[copy] < record_position[index] || \
   (position[copy] == record_position[index] && !ONLY_POSITIONS_ARE_COMPARED && \
    origin[copy] != record_origin[index])))
#define IS_DROPPED_BY(member, copy) \
  IS_SUPERSEDED(copy, (RECORD_COUNTS_WHEN_APPLIED -> applied[member] : length[member]))
#define NEXT_POSITION (log_length + 2)
#define HAS_MAJORITY(first, second) (verified[first] && verified[second] && IS_RUNNING(second))

byte log_length;
byte committed;
byte leader = 0;
byte verifies[MAX_LENGTH + 1];  /* The incarnation that the entry at this index names, or zero. */
bool is_recorded[MAX_LENGTH + 1];
byte record_position[MAX_LENGTH + 1]; /* The third member's record in a log of this length. */
byte record_origin[MAX_LENGTH + 1];

byte length[4];
byte applied[4];
bool verified[4] = {true, true, true, false};
byte incarnation[4] = {1, 1, 1, 0};
byte position[4] = {0, 0, FOUNDING, 0}; /* The Verification in the witness. */
byte origin[4] = {0, 0, 1, 0};
byte pending[4]; /* The first entry in the run's log that names its incarnation. */

byte last_incarnation = 1;
byte stopped_original = NONE;
byte delayed_incarnation; /* Of the run whose request is in the network, or zero. */
byte delayed_length;
bool is_finalized;
bool may_supersede;
hidden byte new_position;

/* `new_position` is zero for an entry that is not recorded. */
inline append_entry(named, new_origin) {
  log_length++;
  verifies[log_length] = named;
  is_recorded[log_length] = new_position != 0;
  if
  :: new_position > record_position[log_length - 1] &&
     (REPEATED_ENTRY_RAISES_THE_RECORD || new_origin != record_origin[log_length - 1]) ->
     record_position[log_length] = new_position;
     record_origin[log_length] = new_origin
  :: else ->
     record_position[log_length] = record_position[log_length - 1];
     record_origin[log_length] = record_origin[log_length - 1]
  fi;
  receive_entry(leader);
  assert(may_supersede || !IS_SUPERSEDED(2, log_length))
}

inline check_own_log(copy) {
  if
  :: POSITION_IS_TAKEN_FROM_THE_LOG && position[copy] != 0 && record_position[length[copy]] != 0 ->
     position[copy] = record_position[length[copy]];
     origin[copy] = record_origin[length[copy]]
  :: else
  fi;
  if
  :: !OWN_LOG_IS_IGNORED && IS_SUPERSEDED(copy, length[copy]) ->
     verified[copy] = false;
     position[copy] = 0;
     origin[copy] = 0;
     pending[copy] = 0
  :: else
  fi
}

inline receive_entry(replica) {
  length[replica]++;
  applied[replica] = (RECORD_COUNTS_WHEN_APPLIED -> MIN(length[replica], committed) : 0);
  if
  :: IS_RUN(replica) ->
     check_own_log(replica);
     if
     :: pending[replica] == 0 && verifies[length[replica]] == incarnation[replica] ->
        pending[replica] = length[replica]
     :: else
     fi
  :: else
  fi
}

inline restart(copy, keeps_witness) {
  last_incarnation++;
  incarnation[copy] = last_incarnation;
  verified[copy] = false;
  pending[copy] = 0;
  position[copy] = (keeps_witness -> position[copy] : 0);
  origin[copy] = (keeps_witness -> origin[copy] : 0);
  leader = (leader == copy -> NONE : leader)
}

inline elect(winner) {
  assert(length[winner] >= committed);
  leader = winner;
  delayed_incarnation = 0;
  delayed_length = 0;
  do
  :: log_length > length[winner] ->
     verifies[log_length] = 0;
     is_recorded[log_length] = false;
     record_position[log_length] = 0;
     record_origin[log_length] = 0;
     log_length--
  :: else -> break
  od;
  for (index : 0 .. 3) {
    length[index] = MIN(length[index], log_length);
    pending[index] = (pending[index] > log_length -> 0 : pending[index])
  }
  index = 0
}

/* The steps that a run and one of the other members take together. */
#define PAIR_STEPS(member, copy) \
  :: d_step { \
       HAS_MAJORITY(member, copy) && MIN(length[member], length[copy]) > committed -> \
       committed = MIN(length[member], length[copy]) \
     } \
  :: d_step { \
       HAS_MAJORITY(member, copy) && (VOTES_ARE_NOT_FILTERED || !IS_DROPPED_BY(member, copy)) -> \
       winner_index = (length[member] >= length[copy] -> member : copy); \
       elect(winner_index); \
       winner_index = 0 \
     } \
  :: d_step { /* A barrier in either direction, or a term claim that the client compares. */ \
       HAS_MAJORITY(member, copy) && (READS_ARE_NOT_FILTERED || !IS_DROPPED_BY(member, copy)) -> \
       assert(length[member] >= committed || length[copy] >= committed) \
     }

proctype Run(byte copy) {
  byte index, winner_index;
  do
  PAIR_STEPS(0, copy)
  PAIR_STEPS(1, copy)
  :: d_step { IS_RUNNING(copy) && length[copy] < log_length -> receive_entry(copy) }
  :: d_step { /* The run asks for a verification entry, possibly of several leaders. */
       IS_RUNNING(copy) && !verified[copy] && pending[copy] == 0 && leader != NONE &&
       leader != OTHER_RUN(copy) && log_length < MAX_LENGTH && !IS_SUPERSEDED(copy, log_length) ->
       new_position = (is_finalized && (position[copy] == 0 || EVERY_ENTRY_IS_RECORDED) ->
                       NEXT_POSITION : 0);
       append_entry(incarnation[copy], incarnation[copy])
     }
  :: d_step { /* The leader records a verified run that has no record. */
       IS_RUNNING(copy) && verified[copy] && is_finalized && leader != NONE &&
       leader != OTHER_RUN(copy) && log_length < MAX_LENGTH && record_position[log_length] == 0 ->
       new_position = (MISSING_RECORD_GETS_A_NEW_POSITION -> NEXT_POSITION : position[copy]);
       append_entry(0, origin[copy])
     }
  :: d_step { /* It applies its entry. */
       IS_RUNNING(copy) && !verified[copy] && pending[copy] != 0 && pending[copy] <= committed ->
       if
       :: position[copy] == 0 || is_recorded[pending[copy]] ->
          position[copy] = (is_recorded[pending[copy]] -> pending[copy] + 1 : FOUNDING);
          origin[copy] = incarnation[copy]
       :: else
       fi;
       verified[copy] = true;
       check_own_log(copy);
       assert(may_supersede || !IS_SUPERSEDED(copy, log_length))
     }
  :: d_step { /* Its restart is confirmed. */
       IS_RUNNING(copy) && !verified[copy] && position[copy] != 0 -> verified[copy] = true
     }
  :: d_step { IS_RUNNING(copy) && last_incarnation < MAX_INCARNATION -> restart(copy, true) }
  :: d_step { IS_RUNNING(copy) && last_incarnation < MAX_INCARNATION -> restart(copy, false) }
  :: d_step { /* It asks for an entry, and crashes. With a copy, any record is permitted anyway. */
       IS_RUNNING(copy) && last_incarnation < MAX_INCARNATION && position[copy] == 0 &&
       pending[copy] == 0 && !may_supersede && is_finalized ->
       delayed_incarnation = incarnation[copy];
       delayed_length = length[copy];
       restart(copy, true)
     }
  :: d_step { /* The other directory becomes a copy of this one. */
       IS_RUNNING(copy) && last_incarnation < MAX_INCARNATION ->
       may_supersede = true;
       stopped_original = (is_finalized -> stopped_original : copy);
       leader = (leader == stopped_original -> NONE : leader);
       length[OTHER_RUN(copy)] = length[copy];
       restart(OTHER_RUN(copy), false)
     }
  od
}

init {
  byte index, winner_index;
  atomic { run Run(2); run Run(3) }
  do
  :: d_step { leader != NONE && log_length < MAX_LENGTH -> new_position = 0; append_entry(0, 0) }
  :: d_step {
       delayed_incarnation != 0 && leader < 2 && log_length < MAX_LENGTH &&
       (delayed_length + 1 >= record_position[log_length] || DELAYED_REQUEST_IS_RECORDED) ->
       new_position = NEXT_POSITION;
       append_entry(delayed_incarnation, delayed_incarnation);
       delayed_incarnation = 0;
       delayed_length = 0
     }
  :: d_step { length[0] < log_length -> receive_entry(0) }
  :: d_step { length[1] < log_length -> receive_entry(1) }
  /* A quorum of all voters includes these two. */
  :: d_step { MIN(length[0], length[1]) > committed -> committed = MIN(length[0], length[1]) }
  :: d_step { length[0] >= length[1] -> elect(0) }
  :: d_step { length[1] >= length[0] -> elect(1) }
  :: d_step {
       !is_finalized -> is_finalized = true; may_supersede = may_supersede || position[2] == 0
     }
  od
}
