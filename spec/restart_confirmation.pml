/* Nodes that restart with intact disks and witnesses after a forced recovery has removed them.
 *
 * Nodes 0, 1 and 2 of five form a group. The command removes two or all three of them while they are
 * stopped, and saves the removal on the others. Any node may crash at any time, and any answer may be
 * lost, so partitions need no state. Nodes 3 and 4 always count as confirmed.
 *
 * Not modelled: a majority also confirms if every other host refuses connections. That is unsafe for
 * a removed majority, which the precondition of the command excludes. For the same reason, the model
 * has five nodes: three restarted hosts also confirm each other if at most one other is missing.
 *
 * Every host is asked, as in the code after 4 s. A majority of one fixed sample of 15 confirms too,
 * which the precondition covers as well: it excludes three or more removed nodes that restart.
 *
 * Checked: no two removed nodes are confirmed, which they need to be a quorum.
 *
 * mutant: THREE_RESTARTED_HOSTS_CONFIRM
 * mutant: UNCONFIRMED_VOTER_CONFIRMS
 * mutant: MINORITY_CONFIRMS
 * mutant: REMOVAL_IS_NOT_SYNCED
 * mutant: ANSWERS_SURVIVE_A_RESTART
 */

#define NODE_COUNT 5
#define MIN_CONFIRMING_HOSTS 4 /* Or three, if one is confirmed. At most one other host lacks an answer. */
#define PAIR 3
#define VOTERS 7
#define ALL 31

#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define KNOWS_REMOVAL_OF(node, peer) (HAS(informed, peer) && HAS(removed, node))

byte running = ALL;
byte confirmed = VOTERS;
byte informed;   /* The nodes that have saved the removal. */
byte answers[3]; /* The nodes that told a voter, since its start, that they know of no removal. */
byte confirmed_answers; /* The voters that got one of them from a confirmed node. */
byte removed;

inline ask_peer(node, peer) {
  d_step {
    HAS(running & VOTERS & ~confirmed, node) && HAS(running, peer) &&
    !KNOWS_REMOVAL_OF(node, peer) ->
    answers[node] = answers[node] | BIT(node) | BIT(peer);
    confirmed_answers = confirmed_answers | (HAS(confirmed | ~VOTERS, peer) -> BIT(node) : 0);
    if
    :: HAS((UNCONFIRMED_VOTER_CONFIRMS -> VOTERS : confirmed), peer) ||
       COUNT(answers[node]) + 2 * MINORITY_CONFIRMS +
       (HAS(confirmed_answers, node) || THREE_RESTARTED_HOSTS_CONFIRM) >= MIN_CONFIRMING_HOSTS ->
       confirmed = confirmed | BIT(node)
    :: else
    fi;
    assert(COUNT(confirmed & removed) < 2)
  }
}

active [NODE_COUNT] proctype Node() {
  do
  :: d_step {
       running = running & ~BIT(_pid);
       confirmed = confirmed & ~BIT(_pid);
       informed = informed & ~(REMOVAL_IS_NOT_SYNCED -> BIT(_pid) : 0);
       if
       :: HAS(VOTERS, _pid) && !ANSWERS_SURVIVE_A_RESTART ->
          answers[_pid] = 0;
          confirmed_answers = confirmed_answers & ~BIT(_pid)
       :: else
       fi
     }
  :: running = running | BIT(_pid)
  :: ask_peer(_pid, ((_pid + 1) % NODE_COUNT))
  :: ask_peer(_pid, ((_pid + 2) % NODE_COUNT))
  :: ask_peer(_pid, ((_pid + 3) % NODE_COUNT))
  :: ask_peer(_pid, ((_pid + 4) % NODE_COUNT))
  :: d_step {
       !removed && (running == (ALL & ~PAIR) || running == (ALL & ~VOTERS)) ->
       informed = running;
       removed = ALL & ~running
     }
  od
}
