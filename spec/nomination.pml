/* The choice and the election of the replica that recovers a group by force.
 *
 * The lost leader 0 had the log: voters {0, 1, 2}, a write, voters {0, 2, 3}, a write. One or two
 * of the nodes 1 to 3 survive, each with any prefix of it, so a survivor may be a voter, a learner
 * or a former member. Node 4 is a spare. The command runs up to twice, and its nomination arrives
 * at any later time. Any survivor may be silent during a command. Any node may restart, and one disk may be restored from any earlier copy after
 * the last command. A log is the set of its entries plus the term of the last one. An election or
 * a commit is one step of all living voters: remove_dead.pml has the smaller steps and quorums.
 *
 * Checked: every leader has each entry that a survivor held or that was committed since; a nominee
 * can win its election; and its generation is above that of the gossiped route.
 *
 * mutant: VOTER_IS_PREFERRED
 * mutant: SILENT_NODE_IS_NOT_AWAITED
 * mutant: FENCES_SUFFICE
 * mutant: NOMINATION_SURVIVES_A_RESTART
 * mutant: INCARNATION_IS_IGNORED
 * mutant: ABSENT_VOTER_IS_KEPT
 * mutant: GOSSIPED_GENERATION_IS_IGNORED
 */

#define NODE_COUNT 5
#define OLD_VOTERS 7
#define NEW_VOTERS 13
#define INITIAL_ENTRY_COUNT 4
#define ENTRY_COUNT 8
#define MAX_COMMANDS 2
#define TERMS_PER_GENERATION 8
#define GOSSIPED_TERM TERMS_PER_GENERATION /* Of an earlier recovery that no survivor knows. */

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define INCLUDES(set, subset) (((set) & (subset)) == (subset))
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define LOWEST(set) ((set) & (0 - (set)))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define GENERATION(value) ((value) / TERMS_PER_GENERATION)
#define IS_UP_TO_DATE(candidate, voter)     \
  (log_term[candidate] > log_term[voter] || \
   (log_term[candidate] == log_term[voter] && INCLUDES(entries[candidate], entries[voter])))
#define IS_VOTER(node) HAS(voters[node], node)
#define CAMPAIGN_VOTERS(node) (recovery_voters[node] -> recovery_voters[node] : voters[node])
#define GRANTS(node, peer)                    \
  (!HAS(CAMPAIGN_VOTERS(node) & ~dead, peer) || \
   (entries[peer] && IS_UP_TO_DATE(node, peer) && term[peer] <= term[node]))
#define CAN_WIN(node)                                                                        \
  (HAS(CAMPAIGN_VOTERS(node), node) && GRANTS(node, 1) && GRANTS(node, 2) && GRANTS(node, 3) && \
   GRANTS(node, 4))
#define FOLLOWS(node, peer) (!HAS(voters[node] & ~dead, peer) || term[peer] <= term[node])
#define CAN_COMMIT(node) (HAS_QUORUM(node) && entry_count < ENTRY_COUNT)
#define HAS_QUORUM(node) \
  (HAS(leaders, node) && FOLLOWS(node, 1) && FOLLOWS(node, 2) && FOLLOWS(node, 3) && FOLLOWS(node, 4))
#define IS_ELECTABLE(node) (IS_VOTER(node) || (voters[node] & ~reporting) != 0)
/* What a survey ranks before the log. */
#define PRIORITY(node) \
  (4 * (VOTER_IS_PREFERRED && IS_VOTER(node)) + 2 * HAS_QUORUM(node) + IS_ELECTABLE(node))

/* On disk. A node without entries has no replica. */
byte entries[NODE_COUNT], log_term[NODE_COUNT], term[NODE_COUNT], voters[NODE_COUNT];
byte fenced; /* The nodes that have fenced the dead ones. */
/* In memory. */
byte leaders, nominated, recovery_voters[NODE_COUNT];

byte dead, entry_count = INITIAL_ENTRY_COUNT, required_entries;
/* The nomination in transit, if `nominee` is not 0. */
byte command_count, nominee, highest_term, absent;
bool nominee_restarted;
byte copied_node, copied_entries, copied_log_term, copied_term, copied_voters;
bool copied_fence, copied_nomination, restored;
hidden byte i, chosen, spare, reporting;

inline restart(node) {
  leaders = leaders & ~BIT(node);
  nominated = nominated & ~(NOMINATION_SURVIVES_A_RESTART -> 0 : BIT(node));
  recovery_voters[node] = 0;
  nominee_restarted = nominee_restarted || nominee == node
}

inline append_entry(node) {
  entries[node] = entries[node] | BIT(entry_count);
  entry_count++;
  log_term[node] = term[node]
}

inline replicate(node, recipients) {
  for (i : 1 .. NODE_COUNT - 1) {
    if
    :: HAS((recipients) & ~dead, i) && i != node ->
       entries[i] = entries[node]; log_term[i] = log_term[node];
       term[i] = term[node]; voters[i] = voters[node];
       fenced = fenced | (HAS(fenced, node) -> BIT(i) : 0);
       leaders = leaders & ~BIT(i); nominated = nominated & ~BIT(i); recovery_voters[i] = 0
    :: else
    fi
  }
  skip
}

/* SelectRecoveryNode and PlanRecovery, with a report from every living node outside of `silent`. */
inline run_command(silent) {
  command_count++;
  nominee = 0; nominee_restarted = false; absent = 0;
  highest_term = (GOSSIPED_GENERATION_IS_IGNORED -> 0 : GOSSIPED_TERM);
  reporting = 0;
  for (i : 1 .. NODE_COUNT - 1) {
    reporting = reporting | (entries[i] -> BIT(i) & ~(silent) : 0)
  }
  for (i : 1 .. NODE_COUNT - 1) {
    if
    :: HAS(reporting, i) ->
       highest_term = MAX(highest_term, term[i]);
       nominee = (!nominee || PRIORITY(i) > PRIORITY(nominee) ||
                  (PRIORITY(i) == PRIORITY(nominee) &&
                   (!IS_UP_TO_DATE(nominee, i) || (IS_UP_TO_DATE(i, nominee) && HAS(nominated, i))))
                  -> i : nominee)
    :: else -> absent = absent | (BIT(i) & ~dead & ~(silent))
    fi
  }
  if
  :: (silent) && !SILENT_NODE_IS_NOT_AWAITED -> nominee = 0
  :: else ->
     /* The nomination of a rival is cancelled, and the command must be repeated. */
     chosen = nominated & reporting & ~BIT(nominee);
     nominated = nominated & ~chosen;
     nominee = (chosen -> 0 : nominee);
     for (i : 1 .. NODE_COUNT - 1) { recovery_voters[i] = (HAS(chosen, i) -> 0 : recovery_voters[i]) }
  fi;
  highest_term = (nominee -> highest_term : 0);
  absent = (nominee -> absent : 0)
}

/* BuildRecoveryConfiguration. */
inline build_recovery_voters(node) {
  chosen = voters[node];
  if
  :: !HAS(chosen, node) ->
     spare = (chosen & absent -> chosen & absent : chosen & dead);
     chosen = (spare -> (chosen & ~LOWEST(spare)) | BIT(node) : chosen)
  :: else
  fi;
  for (i : 1 .. NODE_COUNT - 1) {
    spare = dead & ~chosen;
    if
    :: HAS(chosen & absent, i) && spare && !ABSENT_VOTER_IS_KEPT ->
       chosen = (chosen & ~BIT(i)) | LOWEST(spare)
    :: else
    fi
  }
  recovery_voters[node] = chosen
}

#define REPLACE_STEP(leaving, joining)                                                        \
  :: d_step {                                                                                 \
       CAN_COMMIT(node) && (leaving) && HAS(~dead & ~voters[node], joining) &&                \
       term[joining] <= term[node] ->                                                         \
       chosen = voters[node] | BIT(joining);                                                  \
       voters[node] = chosen & ~(leaving);                                                    \
       append_entry(node);                                                                    \
       replicate(node, chosen)                                                                \
     }
#define PEER_STEPS(peer)                                                                      \
  REPLACE_STEP(LOWEST(voters[node] & dead), peer)                                             \
  REPLACE_STEP(BIT(node) & voters[node] & (HAS_TWO(voters[node] & ~dead) -> 255 : 0), peer)   \
  :: d_step { /* A pre-vote, or its rejection, carries the fences and the term. */            \
       entries[node] && entries[peer] && HAS(CAMPAIGN_VOTERS(node), peer) ->                  \
       fenced = fenced | (HAS(fenced, node) -> BIT(peer) : 0);                                \
       leaders = leaders & ~(term[peer] > term[node] -> BIT(node) : 0);                       \
       term[node] = MAX(term[node], term[peer])                                               \
     }

proctype Replica(byte node) {
end:
  do
  PEER_STEPS(1)
  PEER_STEPS(2)
  PEER_STEPS(3)
  PEER_STEPS(4)
  :: d_step { /* The nomination arrives. */
       nominee == node ->
       if
       :: (!nominee_restarted || INCARNATION_IS_IGNORED) && !HAS(leaders, node) &&
          GENERATION(term[node]) <= GENERATION(highest_term) ->
          term[node] = (GENERATION(highest_term) + 1) * TERMS_PER_GENERATION;
          fenced = fenced | BIT(node);
          nominated = nominated | BIT(node);
          build_recovery_voters(node);
          assert(GENERATION(term[node]) > GENERATION(GOSSIPED_TERM));
          assert(CAN_WIN(node) || entry_count > INITIAL_ENTRY_COUNT)
       :: else
       fi;
       nominee = 0; highest_term = 0; absent = 0; nominee_restarted = false
     }
  :: d_step { /* An election. */
       entries[node] && !HAS(leaders, node) && entry_count < ENTRY_COUNT && CAN_WIN(node) &&
       (HAS(nominated, node) || HAS_TWO(voters[node] & ~dead) ||
        (FENCES_SUFFICE && HAS(fenced, node))) ->
       assert(INCLUDES(entries[node], required_entries));
       term[node]++;
       voters[node] = CAMPAIGN_VOTERS(node);
       recovery_voters[node] = 0;
       for (i : 1 .. NODE_COUNT - 1) {
         term[i] = (HAS(voters[node] & ~dead, i) -> term[node] : term[i])
       }
       leaders = (leaders & ~voters[node]) | BIT(node);
       append_entry(node)
     }
  :: d_step { /* A write, which a sole voter refuses. */
       CAN_COMMIT(node) && IS_VOTER(node) && HAS_TWO(voters[node] & ~dead) ->
       assert(INCLUDES(entries[node], required_entries));
       append_entry(node);
       replicate(node, voters[node]);
       nominated = nominated & ~BIT(node);
       required_entries = entries[node]
     }
  :: d_step { restart(node) }
  :: d_step {
       !copied_node && entries[node] ->
       copied_node = node; copied_entries = entries[node]; copied_log_term = log_term[node];
       copied_term = term[node]; copied_voters = voters[node]; copied_fence = HAS(fenced, node);
       copied_nomination = NOMINATION_SURVIVES_A_RESTART && HAS(nominated, node)
     }
  :: d_step {
       copied_node == node && !restored ->
       restored = true;
       nominated = (nominated & ~BIT(node)) | (copied_nomination -> BIT(node) : 0);
       restart(node);
       entries[node] = copied_entries; log_term[node] = copied_log_term;
       term[node] = copied_term; voters[node] = copied_voters;
       fenced = (fenced & ~BIT(node)) | (copied_fence -> BIT(node) : 0);
       copied_entries = 0; copied_log_term = 0; copied_term = 0; copied_voters = 0;
       copied_fence = false
     }
  od
}

#define COMMAND_STEP(silent) \
  :: d_step { command_count < MAX_COMMANDS && !restored && required_entries -> run_command((silent)) }

init {
  byte node, length;
  atomic {
    if
    :: dead = 3 :: dead = 5 :: dead = 9 :: dead = 7 :: dead = 11 :: dead = 13
    fi;
    for (node : 1 .. 3) {
      if
      :: !HAS(dead, node) ->
         select (length : 1 .. INITIAL_ENTRY_COUNT);
         entries[node] = BIT(length) - 1;
         voters[node] = (length <= 2 -> OLD_VOTERS : NEW_VOTERS);
         required_entries = required_entries | entries[node]
      :: HAS(dead, node) || node != 2 /* Node 1 has left the group, or node 3 has not joined it. */
      fi
    }
    for (node : 1 .. NODE_COUNT - 1) {
      if
      :: !HAS(dead, node) -> run Replica(node)
      :: else
      fi
    }
    node = 0; length = 0
  }
end:
  do
  COMMAND_STEP(0)
  COMMAND_STEP(BIT(1) & ~dead)
  COMMAND_STEP(BIT(2) & ~dead)
  COMMAND_STEP(BIT(3) & ~dead)
  od
}
