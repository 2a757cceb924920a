/* Commits by a leader and by two followers that exchange their logs, and one concurrent read.
 *
 * Node 0 of three leads term 1 and is established. Whatever a leader's log has held can reach a
 * follower of that term at any later time, which covers delayed, duplicated and relayed entries.
 * Acknowledgments and exchange reports likewise stay deliverable after their sender has failed.
 * Any node may learn of any commit at any time. A term has one candidate.
 *
 * The read must return `write`, the last entry that was committed when it began. No other entry
 * affects its key, which makes every answer as weak as possible. Each node answers once, at any
 * time. The reader is any replica that has not applied `write`, so one rule covers the barriers of
 * leaders and followers. The client's term check is evaluated on the same answers.
 *
 * A later stripe of the read names a position that a completed barrier has reached, and any replica
 * may serve it from whatever prefix of the committed entries it has applied.
 *
 * Checked: committed entries never conflict, every later leader has them, and no read completes
 * without `write`. Not modelled: membership changes, fences, snapshots and pre-votes.
 *
 * mutant: BARRIER_IGNORES_EXCHANGE (the first version in journal/slow-machines.md)
 * mutant: CLIENT_IGNORES_EXCHANGE (the same for leader reads)
 * mutant: APPEND_CLEARS_EXCHANGE (the second version)
 * mutant: VERIFICATION_FORGETS_EXCHANGE (the third version)
 * mutant: UNVERIFIED_ANSWERS_COUNT
 * mutant: RESTART_FORGETS_EXCHANGE
 * mutant: COMMIT_IS_NOT_RECORDED
 * mutant: REPORT_IS_NOT_RECORDED
 * mutant: REPORT_BEFORE_SYNC
 * mutant: UNVERIFIED_NODE_EXCHANGES
 * mutant: EXCHANGE_AFTER_NEWER_VOTE
 * mutant: COMMIT_OLDER_TERM
 * mutant: POSITION_OMITS_TERM
 * mutant: POSITION_IGNORES_UNAPPLIED
 * mutant: POSITION_BEFORE_CONFIRMATION
 */

#define NODE_COUNT 3
#define MAX_TERM 3
#define NONE 3
#define ALL 7

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define IS_QUORUM(members, verified_members)                                                   \
  ((members) == ALL || ((verified_members) & ((verified_members) - 1)) != 0)

/* A log is a byte that holds each entry's term in two bits, the first entry in the lowest. A
 * position is the log that ends there, and 0 is the committed entry of term 1 before all others. */
#define LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63))
#define PREFIX(log, length) ((log) & ((1 << 2 * (length)) - 1))
#define CONTAINS(log, position) (PREFIX(log, LENGTH(position)) == (position))
#define TERM_OF(log) ((log) == 0 -> 1 : (log) >> 2 * (LENGTH(log) - 1))
#define RANK(position) (8 * TERM_OF(position) + LENGTH(position))

typedef Replica {
  byte term = 1, log, disk, exchanged;
  bool verified = true, is_rolled_back; /* Until it is verified again. */
  byte verification /* The entry that carries its incarnation, while it is unverified. */
}

typedef Term {
  byte candidate = NONE, leader = NONE; /* While they have that role. */
  byte votes, verified_votes;
  byte log, commit;                     /* The leader's. */
  byte acknowledged[NODE_COUNT], verified_acknowledged[NODE_COUNT];
  byte reported[NODE_COUNT]             /* In an exchange. */
}

typedef Answer {
  byte term; /* 0 until the node answers. */
  bool verified, established_leader, requires_write;
  byte commit, exchanged
}

Replica replicas[NODE_COUNT];
Term terms[MAX_TERM + 1];
Answer answers[NODE_COUNT];
byte newest_term = 1, committed, write;
/* What the scenario still permits. A restart keeps the witness, and a reboot only the disk. */
byte election_count, proposal_count, restart_count, reboot_count, rollback_count, read_count;
bool followers_sync_late; /* Otherwise only a leader has unsynced entries. */
bool is_started;
hidden byte i, j, position, members, verified_members;

#define self _pid
#define NEXT(offset) ((self + offset) % NODE_COUNT)
#define me replicas[self]
#define now terms[me.term]
#define IS_LEADER (now.leader == self)
#define IS_ESTABLISHED (IS_LEADER && TERM_OF(now.commit) == me.term)
#define CAN_EXCHANGE (!IS_LEADER && (me.verified || UNVERIFIED_NODE_EXCHANGES))
#define MY_PREFIX(length) PREFIX(me.log, length)
#define IS_SYNCED(length) (LENGTH(me.log) >= (length) && CONTAINS(me.disk, MY_PREFIX(length)))

inline record_commit(entry) {
  if
  :: CONTAINS(committed, entry)
  :: else ->
     assert(CONTAINS(entry, committed));
     for (i : TERM_OF(entry) + 1 .. MAX_TERM) {
       assert(terms[i].log == 0 || CONTAINS(terms[i].log, entry))
     }
     committed = entry
  fi
}

inline record_exchange(entry) {
  me.exchanged = (RANK(entry) > RANK(me.exchanged) -> entry : me.exchanged)
}

inline step_down() {
  if
  :: IS_LEADER ->
     now.leader = NONE; now.commit = 0;
     for (i : 0 .. NODE_COUNT - 1) { now.acknowledged[i] = 0; now.verified_acknowledged[i] = 0 }
  :: now.candidate == self -> now.candidate = NONE; now.votes = 0; now.verified_votes = 0
  :: else
  fi;
  skip
}

inline append_entry() {
  me.log = me.log | (me.term << 2 * LENGTH(me.log));
  now.log = me.log;
  for (i : 0 .. NODE_COUNT - 1) {
    if
    :: !replicas[i].verified &&
       (replicas[i].verification == 0 || !CONTAINS(me.log, replicas[i].verification)) ->
       replicas[i].verification = me.log
    :: else
    fi
  }
  skip
}

inline sync_log() {
  me.disk = me.log;
  if
  :: now.leader != NONE && TERM_OF(me.disk) == me.term ->
     if
     :: me.disk > now.acknowledged[self] -> now.acknowledged[self] = me.disk
     :: else
     fi;
     if
     :: me.verified && me.disk > now.verified_acknowledged[self] ->
        now.verified_acknowledged[self] = me.disk
     :: else
     fi
  :: else
  fi
}

inline restart() {
  step_down();
  me.log = me.disk;
  me.verification = 0;
  me.exchanged = (RESTART_FORGETS_EXCHANGE -> 0 : me.log)
}

/* Whether `member` has taken part in no commit that the answer of `leader` omits. */
#define IS_COVERED(member, leader, is_exchange_covered)                                        \
  (answers[member].term <= answers[leader].term &&                                             \
   (APPEND_CLEARS_EXCHANGE -> answers[member].exchanged == 0 : is_exchange_covered))
#define IS_STALE_LEADER(node) (answers[node].established_leader && !answers[node].requires_write)
#define BARRIER_ACCEPTS(member, leader)                                                        \
  (BARRIER_IGNORES_EXCHANGE || RANK(answers[member].exchanged) <= RANK(answers[leader].commit))
/* A leader has applied at most its commit position. */
#define CLIENT_ACCEPTS(member, leader)                                                         \
  (CLIENT_IGNORES_EXCHANGE || TERM_OF(answers[member].exchanged) != answers[leader].term ||    \
   LENGTH(answers[member].exchanged) <= LENGTH(answers[leader].commit))

inline check_read() {
  members = 0; verified_members = 0;
  for (i : 0 .. NODE_COUNT - 1) {
    members = members | (answers[i].term != 0 && !answers[i].requires_write -> BIT(i) : 0);
    for (j : 0 .. NODE_COUNT - 1) {
      if
      :: answers[i].term != 0 && i != j && IS_STALE_LEADER(j) ->
         members = members | (IS_COVERED(i, j, BARRIER_ACCEPTS(i, j)) -> BIT(i) : 0);
         /* ReadBarriers::TryAcceptClaim and TermCheck. */
         assert(!answers[j].verified || !answers[i].verified ||
                !IS_COVERED(i, j, CLIENT_ACCEPTS(i, j)))
      :: else
      fi
    }
    verified_members = verified_members | (answers[i].verified -> members & BIT(i) : 0)
  }
  /* ReadBarriers::IsSatisfied. */
  assert(!IS_QUORUM((UNVERIFIED_ANSWERS_COUNT -> members : 0), verified_members))
}

/* ReadBarriers::HasReachedReadPosition, for a replica that has not applied `write`. If its log has
 * that entry up to the position, it finds an unapplied affecting entry. */
#define SERVES_STRIPE(named)                                                                   \
  ((POSITION_OMITS_TERM -> LENGTH(me.log) >= LENGTH(named) : CONTAINS(me.log, named)) &&       \
   (POSITION_IGNORES_UNAPPLIED || !CONTAINS(MY_PREFIX(LENGTH(named)), write)))

/* By check_read, the replica that passed the barrier has applied `write`. */
inline check_stripe() {
  for (i : LENGTH(write) .. LENGTH(committed)) {
    position = PREFIX(committed, i);
    assert(!SERVES_STRIPE(position))
  }
  for (j : 0 .. NODE_COUNT - 1) {
    position = answers[j].commit;
    assert(!POSITION_BEFORE_CONFIRMATION || !answers[j].established_leader ||
           !SERVES_STRIPE(position))
  }
  skip
}

#define HAS_ACKNOWLEDGED(field, node, length) (LENGTH(now.field[node]) >= (length) -> BIT(node) : 0)
#define ACKNOWLEDGERS(field, length)                                                           \
  (HAS_ACKNOWLEDGED(field, 0, length) | HAS_ACKNOWLEDGED(field, 1, length) |                   \
   HAS_ACKNOWLEDGED(field, 2, length))
#define IS_REPORTED(term, length)                                                              \
  (CONTAINS(terms[term].reported[NEXT(1)], MY_PREFIX(length)) ||                               \
   CONTAINS(terms[term].reported[NEXT(2)], MY_PREFIX(length)))
#define SENT_LOG (EXCHANGE_AFTER_NEWER_VOTE && now.log == 0 -> terms[1].log : now.log)
#define ENTRY_TERM(length) TERM_OF(MY_PREFIX(length))

#define ENTRY_STEPS(length)                                                                    \
  :: d_step { /* An append or a relay. */                                                      \
       !IS_LEADER && LENGTH(SENT_LOG) >= length &&                                             \
       CONTAINS(me.log, PREFIX(SENT_LOG, length - 1)) &&                                       \
       !CONTAINS(me.log, PREFIX(SENT_LOG, length)) ->                                          \
       me.log = PREFIX(SENT_LOG, length);                                                      \
       if                                                                                      \
       :: followers_sync_late                                                                  \
       :: else -> sync_log()                                                                   \
       fi                                                                                      \
     }                                                                                         \
  :: d_step { /* The leader counts acknowledgments, or learns of a commit from a barrier. */   \
       IS_LEADER && LENGTH(now.commit) < length && LENGTH(me.log) >= length &&                 \
       ENTRY_TERM(length) == me.term &&                                                        \
       (CONTAINS(committed, MY_PREFIX(length)) ||                                              \
        IS_QUORUM(ACKNOWLEDGERS(acknowledged, length),                                         \
                  ACKNOWLEDGERS(verified_acknowledged, length))) ->                            \
       now.commit = MY_PREFIX(length);                                                         \
       record_commit(now.commit)                                                               \
     }                                                                                         \
  :: d_step { /* Raft::CommitExchangedEntries. */                                              \
       CAN_EXCHANGE && IS_SYNCED(length) &&                                                    \
       (((ENTRY_TERM(length) == me.term || COMMIT_OLDER_TERM) &&                               \
         IS_REPORTED(me.term, length)) ||                                                      \
        (EXCHANGE_AFTER_NEWER_VOTE && IS_REPORTED(ENTRY_TERM(length), length))) ->             \
       position = MY_PREFIX(length);                                                           \
       if                                                                                      \
       :: COMMIT_IS_NOT_RECORDED                                                               \
       :: else -> record_exchange(position)                                                    \
       fi;                                                                                     \
       record_commit(position)                                                                 \
     }                                                                                         \
  :: d_step { /* The disk keeps fewer than `length` entries, and forgets later votes. */       \
       rollback_count > 0 && LENGTH(me.disk) >= length - 1 &&                                  \
       !replicas[NEXT(1)].is_rolled_back && !replicas[NEXT(2)].is_rolled_back ->               \
       rollback_count--;                                                                       \
       me.disk = PREFIX(me.disk, length - 1);                                                  \
       restart();                                                                              \
       me.term = TERM_OF(me.disk);                                                             \
       me.verified = false; me.is_rolled_back = true                                           \
     }

#define TERM_STEPS(t)                                                                          \
  :: d_step { me.term < t && t <= newest_term -> step_down(); me.term = t }                    \
  :: d_step { /* A vote. */                                                                    \
       me.term == t && now.candidate != NONE && !HAS(now.votes, self) &&                       \
       RANK(me.log) <= RANK(replicas[now.candidate].log) ->                                    \
       now.votes = now.votes | BIT(self);                                                      \
       now.verified_votes = now.verified_votes | (me.verified -> BIT(self) : 0)                \
     }

#define SCENARIO(elections, proposals, restarts, reboots, rollbacks, reads, late)              \
  :: d_step {                                                                                  \
       self == 0 ->                                                                            \
       election_count = elections; proposal_count = proposals; restart_count = restarts;       \
       reboot_count = reboots; rollback_count = rollbacks; read_count = reads;                 \
       followers_sync_late = late; terms[1].leader = 0; is_started = true                      \
     }

active [NODE_COUNT] proctype run_replica() {
  if
  /* The small ones come first, so that the mutants fail early. */
  SCENARIO(0, 2, 1, 0, 0, 1, true)
  SCENARIO(0, 2, 0, 0, 1, 1, false)
  SCENARIO(2, 1, 0, 0, 0, 0, false)
  SCENARIO(0, 2, 0, 0, 2, 1, false)
  SCENARIO(1, 1, 1, 0, 1, 0, false)
  SCENARIO(1, 1, 1, 0, 0, 1, false)
  SCENARIO(0, 2, 0, 1, 1, 1, false)
  :: is_started
  fi;
  do
  ENTRY_STEPS(1)
  ENTRY_STEPS(2)
  ENTRY_STEPS(3)
  ENTRY_STEPS(4)
  TERM_STEPS(2)
  TERM_STEPS(3)
  :: d_step { IS_LEADER && proposal_count > 0 -> proposal_count--; append_entry() }
  :: d_step { sync_log() }
  :: d_step { /* Raft::FlushExchanges. A report of an older term could only make reads wait. */
       CAN_EXCHANGE && (me.disk == me.log || REPORT_BEFORE_SYNC) && me.log > now.reported[self] &&
       (TERM_OF(me.log) == me.term || COMMIT_OLDER_TERM) ->
       now.reported[self] = me.log;
       if
       :: REPORT_IS_NOT_RECORDED
       :: else -> record_exchange(me.log)
       fi
     }
  :: d_step { APPEND_CLEARS_EXCHANGE && RANK(me.exchanged) <= RANK(now.commit) -> me.exchanged = 0 }
  :: d_step { /* Raft::UpdateVerified. */
       me.verification != 0 && CONTAINS(committed, me.verification) &&
       CONTAINS(me.disk, me.verification) && CONTAINS(me.log, me.verification) ->
       if
       :: VERIFICATION_FORGETS_EXCHANGE
       :: else -> record_exchange(me.log)
       fi;
       me.verified = true; me.is_rolled_back = false; me.verification = 0
     }
  :: d_step { restart_count > 0 -> restart_count--; restart() }
  :: d_step { restart_count > 0 && IS_LEADER -> restart_count--; step_down() }
  :: d_step { reboot_count > 0 -> reboot_count--; restart(); me.verified = false }
  :: d_step { /* A campaign, after a timeout or for a transfer. */
       election_count > 0 && !IS_LEADER ->
       election_count--; step_down();
       newest_term++; me.term = newest_term; now.candidate = self
     }
  :: d_step { /* The candidate wins, and appends its first entry. */
       now.candidate == self && IS_QUORUM(now.votes, now.verified_votes) ->
       assert(CONTAINS(me.log, committed) || TERM_OF(committed) > me.term);
       step_down(); now.leader = self;
       append_entry()
     }
  :: d_step { self == 0 && read_count > 0 && committed != 0 -> read_count = 0; write = committed }
  :: d_step { write != 0 -> check_stripe() }
  :: d_step { /* ReadBarriers::ComputeAnswer, and the reply to a term check. */
       write != 0 && answers[self].term == 0 &&
       (me.verified || IS_ESTABLISHED || UNVERIFIED_ANSWERS_COUNT) ->
       answers[self].term = me.term;
       answers[self].verified = me.verified;
       answers[self].established_leader = IS_ESTABLISHED;
       answers[self].commit = (IS_ESTABLISHED -> now.commit : 0);
       answers[self].requires_write = CONTAINS((IS_ESTABLISHED -> now.commit : me.log), write);
       answers[self].exchanged = me.exchanged;
       check_read()
     }
  od
}
