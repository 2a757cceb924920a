/* The checksums that appends and their replies carry, in one group of three replicas.
 *
 * Replica 0 leads term 1. Once, it may return to an earlier state of that term, as from a memory
 * snapshot, and append other entries at the same positions. Any replica may win term 2. A checksum
 * is modelled as the entries that it covers. Any message may be lost.
 *
 * Checked: a follower that accepts an append has the leader's entries, a leader counts only
 * acknowledgments of its own entries, and no replica resigns or is reset without a rollback.
 * The rollback itself can lose committed entries. Not modelled: compaction and log exchanges.
 *
 * mutant: APPEND_IS_NOT_CHECKED
 * mutant: REPEATED_ENTRIES_ARE_NOT_CHECKED
 * mutant: REPLY_IS_NOT_CHECKED
 */

#define MAX_LENGTH 3
#define NO_SNAPSHOT 255

/* A log has two bits per entry, the first entry in the lowest. */
#define FIRST_PAYLOAD 1  /* In term 1. */
#define SECOND_PAYLOAD 2 /* In term 1. */
#define LATER_TERM 3
#define LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15))
#define PREFIX(log, length) ((log) & ((1 << 2 * (length)) - 1))
#define TERM_AT(log, index) \
  ((index) > LENGTH(log) -> 0 : ((index) > 0 && PREFIX(log, index) >> 2 * ((index) - 1) == LATER_TERM -> 2 : 1))
#define RANK(log) (4 * TERM_AT(log, LENGTH(log)) + LENGTH(log))
/* Only term 1 can have a fork. */
#define IS_FORK(left, right, index) \
  (TERM_AT(left, index) == 1 && TERM_AT(right, index) == 1 && PREFIX(left, index) != PREFIX(right, index))

byte log[3];
byte term[3] = 1;
byte matched_index[3];
bool is_leader[3];
byte snapshot = NO_SNAPSHOT;
bool has_rolled_back;
bool has_elected;

inline adopt_term(node, new_term) {
  if
  :: term[node] < new_term -> term[node] = new_term; matched_index[node] = 0; is_leader[node] = false
  :: else
  fi
}

inline resign(node) { assert(has_rolled_back); is_leader[node] = false }

/* The append has the entries after `previous`, up to `last`. */
inline handle_append(leader, follower) {
  adopt_term(follower, term[leader]);
  has_fork = false;
  for (index : previous .. (REPEATED_ENTRIES_ARE_NOT_CHECKED -> previous : last)) {
    has_fork = has_fork || (!APPEND_IS_NOT_CHECKED && IS_FORK(log[leader], log[follower], index))
  }
  if
  :: has_fork && term[leader] == 1 -> resign(leader)
  :: has_fork && term[leader] == 2 -> assert(has_rolled_back); log[follower] = 0; matched_index[follower] = 0
  :: !has_fork && TERM_AT(log[follower], previous) == TERM_AT(log[leader], previous) ->
     for (index : previous + 1 .. last) {
       if
       :: TERM_AT(log[follower], index) != TERM_AT(log[leader], index) ->
          log[follower] = PREFIX(log[follower], index - 1) |
                          (PREFIX(log[leader], index) - PREFIX(log[leader], index - 1))
       :: else
       fi
     }
     assert(PREFIX(log[follower], last) == PREFIX(log[leader], last));
     matched_index[follower] = (last > matched_index[follower] -> last : matched_index[follower])
  :: else
  fi;
  previous = 0; last = 0; index = 0; has_fork = false
}

inline handle_reply(leader, follower) {
  if
  :: !REPLY_IS_NOT_CHECKED && (matched_index[follower] > LENGTH(log[leader]) ||
                               IS_FORK(log[leader], log[follower], matched_index[follower])) ->
     resign(leader)
  :: else ->
     assert(matched_index[follower] > LENGTH(log[leader]) ||
            PREFIX(log[leader], matched_index[follower]) == PREFIX(log[follower], matched_index[follower]))
  fi
}

inline contact_peer(node, peer) {
  if
  :: atomic {
       is_leader[node] && term[peer] <= term[node] ->
       select (previous : 0 .. LENGTH(log[node]));
       select (last : previous .. LENGTH(log[node]));
       handle_append(node, peer)
     }
  :: atomic { is_leader[node] && term[peer] == term[node] -> handle_reply(node, peer) }
  :: atomic {
       !has_elected && RANK(log[node]) >= RANK(log[peer]) ->
       has_elected = true;
       adopt_term(node, 2);
       adopt_term(peer, 2);
       is_leader[node] = true
     }
  fi
}

inline append_entry(node, entry) { log[node] = log[node] | entry << 2 * LENGTH(log[node]) }

active [3] proctype Replica() {
  byte previous, last, index;
  bool has_fork;
  atomic { is_leader[_pid] = is_leader[_pid] || (_pid == 0 && !has_elected) }
end:
  do
  :: atomic {
       is_leader[_pid] && LENGTH(log[_pid]) < MAX_LENGTH ->
       if
       :: term[_pid] == 1 -> append_entry(_pid, FIRST_PAYLOAD)
       :: term[_pid] == 1 -> append_entry(_pid, SECOND_PAYLOAD)
       :: term[_pid] == 2 -> append_entry(_pid, LATER_TERM)
       fi
     }
  :: contact_peer(_pid, ((_pid + 1) % 3))
  :: contact_peer(_pid, ((_pid + 2) % 3))
  :: atomic { _pid == 0 && is_leader[0] && term[0] == 1 && snapshot == NO_SNAPSHOT -> snapshot = log[0] }
  :: atomic {
       _pid == 0 && snapshot != NO_SNAPSHOT && !has_rolled_back ->
       has_rolled_back = true;
       log[0] = snapshot;
       term[0] = 1;
       matched_index[0] = 0;
       is_leader[0] = true
     }
  od
}
