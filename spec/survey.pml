/* The rule by which a survey concludes that it lists every group: AssessCompleteness.
 *
 * One group is founded, at any time, on hosts 0 to 2 of five. It replaces members through a learner, and a former
 * member keeps its replica for any time. Hosts stop, start, are removed once they are no members,
 * and are declared dead while stopped. A forced recovery makes any replica the only living voter.
 * No host has a route from gossip, as after a restart of all nodes. The survey is one step, and
 * knows every host: the uptime check and the comparison of node lists are not modelled.
 *
 * A removal that all other hosts answer leaves a RemovalRecord, which lets the confirmation of
 * ownership tolerate one silent host while the same hosts are dead. Its survey and its declaration
 * are one step. Any earlier record may stay in use.
 *
 * Checked: if a complete survey does not list the group, no host that can return has a replica.
 *
 * mutant: TWO_HOSTS_MAY_BE_SILENT
 * mutant: DEAD_HOSTS_ARE_NOT_COUNTED
 * mutant: REMOVED_HOST_CANNOT_RETURN
 * mutant: ONLY_VOTERS_ARE_REPORTED
 * mutant: RECORD_OUTLIVES_A_REMOVAL
 * mutant: RECORD_IGNORES_A_SILENT_HOST
 * mutant: RECORD_OMITS_GROUPS_WITH_A_QUORUM
 */

#define HOST_COUNT 5
#define ALL 31
#define FIRST_VOTERS 7

#define BIT(host) (1 << (host))
#define HAS(set, host) (((set) & BIT(host)) != 0)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define HAS_QUORUM (COUNT(voters & running) >= (is_recovering -> 1 : 2))
#define MAY_RETURN (ALL & ~running & ~dead & ~(REMOVED_HOST_CANNOT_RETURN -> removed : 0))
#define HAS_VALID_RECORD (has_record && (recorded_dead == dead || RECORD_OUTLIVES_A_REMOVAL))
#define IS_COMPLETE                                        \
  (COUNT(MAY_RETURN) == 0 ||                               \
   (COUNT(MAY_RETURN) <= 1 + TWO_HOSTS_MAY_BE_SILENT &&    \
    (COUNT(dead) < 2 || DEAD_HOSTS_ARE_NOT_COUNTED || (HAS_VALID_RECORD && !is_group_recorded))))
#define REPORTING_HOSTS (running & replicas & (ONLY_VOTERS_ARE_REPORTED -> voters : ALL))

byte running = ALL, removed, dead;
byte replicas; /* In any role. */
byte voters, learner;
bool is_recovering;
bool has_record, is_group_recorded;
byte recorded_dead;

active [HOST_COUNT] proctype Host() {
end:
  do
  :: d_step { !HAS(dead, _pid) -> running = running ^ BIT(_pid) }
  :: d_step { !HAS(running, _pid) -> dead = dead | BIT(_pid) }
  :: d_step { !HAS(voters | learner, _pid) -> removed = removed | BIT(_pid) }
  :: d_step { /* It joins as a learner. */
       HAS_QUORUM && HAS(running & ~voters & ~removed, _pid) ->
       learner = BIT(_pid);
       replicas = replicas | learner
     }
  :: d_step { /* The learner replaces it. */
       HAS_QUORUM && (learner & running) && HAS(voters, _pid) && (HAS(dead, _pid) || !is_recovering) ->
       voters = (voters & ~BIT(_pid)) | learner;
       learner = 0;
       is_recovering = false
     }
  :: d_step { /* A former member deletes its replica once two voters have answered. */
       HAS(running & ~voters & ~learner, _pid) && COUNT(voters & running) >= 2 ->
       replicas = replicas & ~BIT(_pid)
     }
  :: d_step { /* It is nominated, and takes the place of a dead voter unless it is a voter. */
       HAS(running & replicas, _pid) && (voters & ~dead & ~BIT(_pid)) == 0 ->
       voters = (HAS(voters, _pid) -> voters : (voters & (voters - 1)) | BIT(_pid));
       learner = learner & ~BIT(_pid);
       is_recovering = true
     }
  od
}

active proctype Cluster() {
end:
  do
  :: d_step { /* The group is founded. */
       !voters && (running & ~removed & FIRST_VOTERS) == FIRST_VOTERS ->
       voters = FIRST_VOTERS;
       replicas = voters
     }
  :: d_step { /* A removal records the group unless it has a quorum and no dead voter. */
       COUNT(dead) >= 2 && COUNT(MAY_RETURN) <= RECORD_IGNORES_A_SILENT_HOST ->
       has_record = true;
       recorded_dead = dead;
       is_group_recorded = (running & replicas) &&
                           (!HAS_QUORUM || ((voters & dead) && !RECORD_OMITS_GROUPS_WITH_A_QUORUM))
     }
  :: d_step { IS_COMPLETE && !REPORTING_HOSTS -> assert((replicas & ~dead) == 0) }
  od
}
