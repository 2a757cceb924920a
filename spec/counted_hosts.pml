/* The hosts that one running node counts while its cluster ages.
 *
 * Host 0 is the node. Hosts 1 to 3 run at first, and 4 to 6 may join.
 * Any of them may be drained and switched off, or be lost and have its replicas rebuilt. Each
 * loss leaves a quorum of the hosts that the node counts or is about to count, as `safe-to-stop`
 * checks. After a restart, the node may see any route that has ever existed.
 *
 * Not modelled: hosts that share an address, and delays of gossip, so a stopped host is suspected at once.
 *
 * Checked: the running hosts can renew the lease. Once no route names a stopped host, they are also a
 * majority for a restart confirmation and for `config set`.
 *
 * mutant: STALE_ROUTE_ADDS_HOSTS
 * mutant: DRAINED_HOSTS_NEED_A_RENEWAL
 * mutant: LOST_HOSTS_STAY_IN_MAJORITIES
 */

#define BIT(host) (1 << (host))
#define HAS(set, host) (((set) & BIT(host)) != 0)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define IS_MAJORITY(part, set) (2 * COUNT((part) & (set)) > COUNT(set))
#define SPARE (DRAINED_HOSTS_NEED_A_RENEWAL -> 0 : drained)
#define CAN_RENEW(part, set) \
  (COUNT(set) <= 3 || (COUNT((part) & (set)) >= 3 && 2 * COUNT((part) & (set)) > COUNT((set) & ~SPARE)))
#define ACTIVE (running & ~drained)

byte known = 15, running = 15, in_groups = 15, drained;
byte counted = 15;
bool has_stale_routes;

#define ROUTES (has_stale_routes -> known : in_groups)
#define EXCLUDED (LOST_HOSTS_STAY_IN_MAJORITIES -> 0 : known & (drained | ~counted) & ~ACTIVE & ~in_groups)

#define HOST_STEPS(host) \
  :: d_step { !HAS(known, host) -> known = known | BIT(host); running = running | BIT(host) } \
  :: d_step { HAS(ACTIVE, host) -> in_groups = in_groups | BIT(host) } \
  :: d_step { /* It is lost. */ \
       HAS(running, host) && IS_MAJORITY(ACTIVE & ~BIT(host), counted | in_groups) && \
       IS_MAJORITY(ACTIVE & ~BIT(host), counted) -> \
       running = running & ~BIT(host) \
     } \
  :: d_step { /* Its replicas are rebuilt. */ \
       !HAS(running, host) && COUNT(in_groups & running) >= 3 -> in_groups = in_groups & ~BIT(host) \
     } \
  :: d_step { /* It is drained. */ \
       HAS(ACTIVE, host) && ((counted | in_groups) & ~running) == 0 && \
       COUNT(counted & in_groups & ~BIT(host)) >= 3 -> \
       drained = drained | BIT(host); \
       in_groups = in_groups & ~BIT(host); \
       counted = (COUNT(counted & ~SPARE) >= 4 -> counted & ~SPARE : counted) \
     }

active proctype Cluster() {
  do
  HOST_STEPS(1)
  HOST_STEPS(2)
  HOST_STEPS(3)
  HOST_STEPS(4)
  HOST_STEPS(5)
  HOST_STEPS(6)
  :: running = ACTIVE
  :: has_stale_routes = !has_stale_routes
  :: d_step { /* A renewal. */
       assert(CAN_RENEW(running, counted));
       counted = (counted & running) | (ROUTES & (STALE_ROUTE_ADDS_HOSTS -> known : counted | ACTIVE));
       assert((ROUTES & ~running) != 0 || IS_MAJORITY(running, known & ~EXCLUDED))
     }
  od
}
