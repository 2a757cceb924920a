/* The retirement of a group, and a forced recovery that has missed it.
 *
 * The group retires in generation 0 on the missed node, while the survivor and a stale replica are
 * down. A recovery may start generation 1 from the survivor, which may retire later. Gossip is one
 * entry for each node, merged by version. A restart forgets a route and keeps a retirement. The
 * upgrade is finalized: a retirement from before that applies to every generation.
 *
 * Checked: a replica of generation 1 is deleted only if that generation has retired. Once no step
 * changes anything, it is routed on every node and can add the missed node as a member, and no
 * replica of a retired last generation remains.
 *
 * mutant: RETIREMENT_OUTRANKS_EVERY_ROUTE
 * mutant: ROUTE_OUTRANKS_ITS_RETIREMENT
 * mutant: GOSSIP_DELETES_EVERY_GENERATION
 * mutant: PROBE_DELETES_EVERY_GENERATION
 * mutant: TOMBSTONE_REFUSES_EVERY_GENERATION
 */

#define MISSED 0
#define SURVIVOR 1
#define STALE 2
#define NODE_COUNT 3
#define NONE 9

/* A gossip entry is 0, a route or a retirement. */
#define ROUTE(generation) (2 * (generation) + 1)
#define RETIREMENT(generation) (2 * (generation) + 2)
#define IS_RETIREMENT(entry) ((entry) > 0 && (entry) % 2 == 0)
#define GENERATION(entry) (((entry) - 1) / 2)
#define VERSION(entry)                                                   \
  (IS_RETIREMENT(entry) && RETIREMENT_OUTRANKS_EVERY_ROUTE -> (entry) + 8 : \
   (IS_RETIREMENT(entry) && ROUTE_OUTRANKS_ITS_RETIREMENT -> (entry) - 2 : (entry)))

/* The generation of each node's replica and tombstone. */
byte replica[NODE_COUNT], tombstone[NODE_COUNT] = NONE;
byte gossip[NODE_COUNT];
byte last_generation;
bool is_last_generation_retired = true;
byte restart_count;

#define IS_NEWER(node, entry) (VERSION(entry) > VERSION(gossip[node]))

inline delete_replica(node, generation) {
  assert(replica[node] < last_generation || is_last_generation_retired);
  replica[node] = NONE;
  tombstone[node] = generation
}

/* In order: gossip, catching up with a later generation, a probe reply, and an invitation. */
#define PEER_STEPS(peer)                                                                      \
  :: d_step { IS_NEWER(self, gossip[peer]) -> gossip[self] = gossip[peer] }                   \
  :: d_step {                                                                                 \
       replica[peer] != NONE && replica[self] < replica[peer] -> replica[self] = replica[peer] \
     }                                                                                        \
  :: d_step {                                                                                 \
       replica[self] != NONE && tombstone[peer] != NONE &&                                    \
       (replica[self] <= tombstone[peer] || PROBE_DELETES_EVERY_GENERATION) ->                \
       delete_replica(self, tombstone[peer])                                                  \
     }                                                                                        \
  :: d_step {                                                                                 \
       replica[peer] != NONE && tombstone[self] < replica[peer] &&                            \
       !TOMBSTONE_REFUSES_EVERY_GENERATION ->                                                 \
       replica[self] = replica[peer]; tombstone[self] = NONE                                  \
     }

proctype run_node(byte self) {
end:
  do
  :: d_step {
       replica[self] != NONE && IS_NEWER(self, ROUTE(replica[self])) ->
       gossip[self] = ROUTE(replica[self])
     }
  :: d_step {
       tombstone[self] != NONE && IS_NEWER(self, RETIREMENT(tombstone[self])) ->
       gossip[self] = RETIREMENT(tombstone[self])
     }
  :: d_step {
       replica[self] != NONE && IS_RETIREMENT(gossip[self]) &&
       (replica[self] <= GENERATION(gossip[self]) || GOSSIP_DELETES_EVERY_GENERATION) ->
       delete_replica(self, GENERATION(gossip[self]))
     }
  PEER_STEPS((self + 1) % NODE_COUNT)
  PEER_STEPS((self + 2) % NODE_COUNT)
  od
}

init {
  byte node;
  atomic {
    replica[MISSED] = NONE;
    tombstone[MISSED] = 0;
    if
    :: replica[SURVIVOR] = 1; last_generation = 1; is_last_generation_retired = false
    :: skip
    fi;
    run run_node(MISSED);
    run run_node(SURVIVOR);
    run run_node(STALE)
  }
  do
  :: atomic {
       restart_count < 2 -> restart_count++;
       select(node : MISSED .. STALE);
       gossip[node] = (IS_RETIREMENT(gossip[node]) -> gossip[node] : 0)
     }
  :: d_step {
       !is_last_generation_retired -> is_last_generation_retired = true;
       delete_replica(SURVIVOR, last_generation)
     }
  :: break
  od;
  timeout;
  for (node : MISSED .. STALE) {
    if
    :: is_last_generation_retired ->
       assert(replica[node] == NONE && gossip[node] == RETIREMENT(last_generation))
    :: else -> assert(replica[node] == last_generation && gossip[node] == ROUTE(last_generation))
    fi
  }
}
