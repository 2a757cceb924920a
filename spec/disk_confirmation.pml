/* `rpstore node confirm-disks` in one group of three replicas.
 *
 * Replica 0, or all three, may reboot once. Any message may be lost, so a machine that stays off
 * needs no state. Logs, votes and acknowledgments are those of remove_dead.pml. The command names the
 * current runs of the replicas 0 and 1 if they are eligible, and reaches each at any later time.
 *
 * Once, replica 0 may lose its log and its vote, with evidence (a damaged log, a recreation, a
 * detected rollback) or without. The operator's statement is false if the command then names it.
 * Instead, a copy of its directory may be verified after the command, while the original is not.
 * verification_records.pml has the rules for a verified original.
 *
 * Checked while the statement is true: a new leader has every committed entry, committed logs form a
 * chain, and every read quorum has a replica with the longest one. Checked if it is false: the new
 * leader outranks every log from before the loss, so the absent replica cannot replace its writes.
 * retained_copies.pml shows that this replica keeps its own.
 *
 * Not modelled: joint configurations, whose halves use this quorum rule each.
 *
 * mutant: REPLICA_WITH_A_LOSS_IS_ELIGIBLE
 * mutant: LOSS_IS_NOT_STORED
 * mutant: LATER_RUN_IS_AUTHORIZED
 * mutant: ONE_AUTHORIZED_VOTER_SUFFICES
 * mutant: GENERATION_IS_KEPT
 * mutant: AUTHORIZATION_OUTLASTS_A_COPY
 */

#define TERMS_PER_GENERATION 3
#define MAX_ELECTIONS 2
#define ENTRY_COUNT 2
#define ALL 7

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define INCLUDES(set, subset) (((set) & (subset)) == (subset))
#define IS_MAJORITY(set) (((set) & ((set) - 1)) != 0)
/* Whether `node` counts an answer of the current run of `peer` as verified. */
#define COUNTS(node, peer) \
  (HAS(verified | authorized[node], peer) || (ONE_AUTHORIZED_VOTER_SUFFICES && authorized[node] != 0))
#define HAS_QUORUM(node) (support[node] == ALL || IS_MAJORITY(counted_support[node]))
#define IS_UP_TO_DATE(candidate, voter)       \
  (log_term[candidate] > log_term[voter] ||   \
   (log_term[candidate] == log_term[voter] && INCLUDES(entries[candidate], entries[voter])))
#define IS_CURRENT(node) INCLUDES(entries[node], committed)
#define ELIGIBLE (has_loss_mark && !REPLICA_WITH_A_LOSS_IS_ELIGIBLE -> ALL & ~BIT(0) : ALL)

mtype = {CANDIDATE, LEADER, REPLICATING}; /* A follower's role is 0. */

mtype role[3];
byte term[3];
byte entries[3];
byte log_term[3];
byte support[3]; /* The votes or acknowledgments that the replica has received. */
byte counted_support[3];
byte verified = ALL;
byte verifying_entries[3]; /* The entries that carry the current incarnation. */
byte entry_count;
byte election_count;
byte committed;
byte commit_term;
byte authorized[3]; /* The current runs that the replica counts. */
byte named;         /* The current runs that the command has named. */
byte copy_entry;    /* The entry that has verified a copy of replica 0. */
byte lost_term;     /* The highest term before the loss. */
bool has_rebooted;
bool has_command_run;
bool has_loss_mark; /* HardState::may_have_lost_entries of replica 0. */
bool has_lost;
bool is_loss_unnoticed; /* Until replica 0 is verified again. */
bool is_statement_false;

inline step_down(node) {
  role[node] = 0;
  support[node] = 0;
  counted_support[node] = 0
}

inline start_round(node, new_role) {
  role[node] = new_role;
  support[node] = BIT(node);
  counted_support[node] = (COUNTS(node, node) -> BIT(node) : 0)
}

inline give_support(node, peer) {
  step_down(peer);
  term[peer] = term[node];
  support[node] = support[node] | BIT(peer);
  counted_support[node] = counted_support[node] | (COUNTS(node, peer) -> BIT(peer) : 0)
}

inline end_authorization(node, peer) { authorized[node] = authorized[node] & ~BIT(peer) }

inline reboot(node) {
  step_down(node);
  verified = verified & ~BIT(node);
  verifying_entries[node] = 0;
  authorized[node] = 0;
  has_loss_mark = has_loss_mark && !(LOSS_IS_NOT_STORED && node == 0);
  if
  :: !LATER_RUN_IS_AUTHORIZED ->
     named = named & ~BIT(node);
     end_authorization(((node + 1) % 3), node);
     end_authorization(((node + 2) % 3), node)
  :: else
  fi
}

inline lose_log() {
  has_lost = true;
  lost_term = (term[1] > term[2] -> term[1] : term[2]);
  lost_term = (term[0] > lost_term -> term[0] : lost_term);
  reboot(0);
  term[0] = 0;
  entries[0] = 0;
  log_term[0] = 0
}

inline observe_entries(node) {
  if
  :: (entries[node] & copy_entry) != 0 && !AUTHORIZATION_OUTLASTS_A_COPY -> end_authorization(node, 0)
  :: else
  fi
}

inline contact_peer(node, peer) {
  if
  :: d_step {
       role[node] == CANDIDATE && term[peer] < term[node] && IS_UP_TO_DATE(node, peer) ->
       give_support(node, peer)
     }
  :: d_step {
       role[node] == REPLICATING && term[peer] <= term[node] && !HAS(support[node], peer) ->
       entries[peer] = entries[node];
       log_term[peer] = log_term[node];
       observe_entries(peer);
       give_support(node, peer)
     }
  :: d_step { /* A read barrier, which counts no authorization. */
       INCLUDES(verified, BIT(node) | BIT(peer)) ->
       assert(is_statement_false || IS_CURRENT(node) || IS_CURRENT(peer))
     }
  fi
}

inline assign_verifying_entry(node) {
  if
  :: !HAS(verified, node) && (node != 0 || copy_entry == 0) ->
     verifying_entries[node] = verifying_entries[node] | BIT(entry_count)
  :: else
  fi
}

inline append_entry(node) {
  entries[node] = entries[node] | BIT(entry_count);
  log_term[node] = term[node];
  entry_count++
}

inline run_command(voters) {
  has_command_run = true;
  named = voters;
  is_statement_false = is_loss_unnoticed && HAS(voters, 0)
}

active [3] proctype Replica() {
end:
  do
  :: d_step {
       election_count < MAX_ELECTIONS -> election_count++; term[_pid]++; start_round(_pid, CANDIDATE)
     }
  :: d_step {
       role[_pid] == CANDIDATE && HAS_QUORUM(_pid) ->
       assert(is_statement_false || term[_pid] < commit_term || IS_CURRENT(_pid));
       assert(!is_statement_false || authorized[_pid] == 0 || term[_pid] > lost_term);
       step_down(_pid);
       role[_pid] = LEADER
     }
  :: d_step { /* Each entry is a write, and also carries every replica's current incarnation. */
       role[_pid] == LEADER && entry_count < ENTRY_COUNT ->
       assign_verifying_entry(0);
       assign_verifying_entry(1);
       assign_verifying_entry(2);
       append_entry(_pid);
       start_round(_pid, REPLICATING)
     }
  :: d_step {
       role[_pid] == REPLICATING && HAS_QUORUM(_pid) ->
       assert(is_statement_false || INCLUDES(entries[_pid], committed) ||
              INCLUDES(committed, entries[_pid]));
       commit_term = (INCLUDES(committed, entries[_pid]) -> commit_term : term[_pid]);
       committed = committed | entries[_pid];
       step_down(_pid);
       role[_pid] = LEADER
     }
  :: d_step { /* The entry that verifies the copy. */
       role[_pid] == LEADER && _pid != 0 && entry_count < ENTRY_COUNT && has_command_run &&
       !has_lost && !HAS(verified, 0) && verifying_entries[0] == 0 ->
       has_lost = true;
       named = 0;
       copy_entry = BIT(entry_count);
       append_entry(_pid);
       observe_entries(_pid);
       start_round(_pid, REPLICATING)
     }
  :: d_step { /* The copy acknowledges the leader's log. */
       role[_pid] == REPLICATING && _pid != 0 && (copy_entry & committed) != 0 &&
       term[3 - _pid] <= term[_pid] ->
       counted_support[_pid] = counted_support[_pid] | BIT(0)
     }
  :: contact_peer(_pid, ((_pid + 1) % 3))
  :: contact_peer(_pid, ((_pid + 2) % 3))
  :: d_step {
       (verifying_entries[_pid] & entries[_pid] & committed) != 0 ->
       verified = verified | BIT(_pid);
       verifying_entries[_pid] = 0;
       has_loss_mark = has_loss_mark && _pid != 0;
       is_loss_unnoticed = is_loss_unnoticed && _pid != 0
     }
  :: d_step { /* The command arrives. */
       HAS(named, _pid) && authorized[_pid] == 0 ->
       authorized[_pid] = named;
       if
       :: !GENERATION_IS_KEPT && term[_pid] < TERMS_PER_GENERATION ->
          term[_pid] = TERMS_PER_GENERATION;
          step_down(_pid)
       :: else
       fi
     }
  od
}

active proctype Environment() {
end:
  do
  :: d_step { !has_command_run && HAS(ELIGIBLE, 0) -> run_command(BIT(0) | BIT(1)) }
  :: d_step { !has_rebooted -> has_rebooted = true; reboot(0) }
  :: d_step { !has_rebooted -> has_rebooted = true; reboot(0); reboot(1); reboot(2) }
  :: d_step { !has_lost -> lose_log(); has_loss_mark = true }
  :: d_step { !has_lost -> lose_log(); is_loss_unnoticed = true }
  od
}
