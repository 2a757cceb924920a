/* The membership lease of a dead node, and the survey with which a forced recovery waits for it.
 *
 * Hosts 0 and 1 of five are declared dead, and never learn of it. Host 0 is the holder. Hosts 2 to 4
 * learn of the removal at any time, restart, and report one by one. Any message may be lost or late.
 * Once those three are cut off for good, hosts 5 and 6 may join the pair, and two of the three may
 * seem to be down and in no group. Those two may be drained at any time. Time passes in ticks, of
 * which the holder's boot clock misses at most one in every GRANT_TICKS.
 *
 * Not modelled: the limit of 14 grants, which needs 30 hosts, and a grantor that forgets the removal.
 *
 * Checked: once the recovered range serves, the holder acknowledges no write.
 *
 * mutant: MINORITY_RENEWS
 * mutant: REFUSED_CONNECTION_GRANTS
 * mutant: LEASE_COUNTS_FROM_THE_REPLY
 * mutant: NO_MARGIN_FOR_DRIFT
 * mutant: NO_CHECK_BEFORE_THE_ACKNOWLEDGMENT
 * mutant: HOSTS_CHANGE_WITHOUT_RENEWAL
 * mutant: DRAINS_END_THE_LEASE
 * mutant: RESTART_COUNTS_THE_VIEW
 * mutant: RESTART_GIVES_A_LEASE
 * mutant: RESTART_FORGETS_GRANTS
 * mutant: DEAD_NODE_GETS_GRANTS
 * mutant: UNINFORMED_HOST_REPORTS
 * mutant: ONE_HOST_MAY_BE_SILENT
 */

#define LEASE_TICKS 2
#define GRANT_TICKS 3
#define RECORDED_TICKS (GRANT_TICKS - NO_MARGIN_FOR_DRIFT)
#define FIRST_HOSTS 31
#define LIVING 28
#define DROPPED 24
#define JOINING 96

#define BIT(host) (1 << (host))
#define HAS(set, host) (((set) & BIT(host)) != 0)
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)
#define IS_HELD (COUNT(counted) <= 3 || lease_ticks > 0)

/* The holder. Its sets include itself. */
byte view = FIRST_HOSTS, counted = FIRST_HOSTS, next_counted = FIRST_HOSTS;
byte lease_ticks;
byte request_ticks; /* What a renewal by the current round would leave of the lease. */
byte granted;       /* The hosts that have granted in that round. A reply arrives at any later time. */
byte ticks_until_drift;
bool has_admitted_write;

byte grant_ticks[5];
byte informed, reported;
bool is_cut_off;

inline start_round() {
  next_counted = view;
  counted = (HOSTS_CHANGE_WITHOUT_RENEWAL -> view : counted);
  request_ticks = LEASE_TICKS;
  granted = BIT(0) | BIT(1) | JOINING
}

/* A drained host stops counting without a renewal, unless the lease would no longer be required. */
#define RELEASE_STEP(host) \
  :: d_step { \
       HAS(counted, host) && (COUNT(counted) > 4 || DRAINS_END_THE_LEASE) -> \
       counted = counted & ~BIT(host); \
       next_counted = next_counted & ~BIT(host) \
     }

active proctype Holder() {
end:
  do
  :: d_step { start_round() }
  :: d_step {
       2 * (COUNT(granted & counted) + MINORITY_RENEWS) > COUNT(counted) ->
       request_ticks = (LEASE_COUNTS_FROM_THE_REPLY -> LEASE_TICKS : request_ticks);
       lease_ticks = (request_ticks > lease_ticks -> request_ticks : lease_ticks);
       counted = next_counted;
       granted = 0
     }
  :: d_step { is_cut_off -> view = view | JOINING }
  :: d_step { is_cut_off -> view = view & ~DROPPED }
  RELEASE_STEP(3)
  RELEASE_STEP(4)
  :: d_step { /* It restarts. */
       lease_ticks = RESTART_GIVES_A_LEASE * LEASE_TICKS;
       counted = (RESTART_COUNTS_THE_VIEW -> view : counted);
       granted = 0;
       has_admitted_write = false
     }
  :: d_step { IS_HELD -> has_admitted_write = true }
  :: d_step {
       has_admitted_write && (IS_HELD || NO_CHECK_BEFORE_THE_ACKNOWLEDGMENT) ->
       assert(COUNT(reported) + ONE_HOST_MAY_BE_SILENT < COUNT(LIVING))
     }
  od
}

inline step_grantor(host) {
  if
  :: d_step {
       granted && !is_cut_off && (!HAS(informed, host) || DEAD_NODE_GETS_GRANTS) ->
       granted = granted | BIT(host);
       grant_ticks[host] = RECORDED_TICKS
     }
  :: d_step { granted && REFUSED_CONNECTION_GRANTS -> granted = granted | BIT(host) }
  :: d_step { informed = informed | BIT(host) }
  :: d_step { grant_ticks[host] = (RESTART_FORGETS_GRANTS -> 0 : RECORDED_TICKS) } /* It restarts. */
  :: d_step {
       grant_ticks[host] == 0 && (HAS(informed, host) || UNINFORMED_HOST_REPORTS) ->
       reported = reported | BIT(host)
     }
  fi
}

inline advance_grantor_clocks() {
  DECREMENT(grant_ticks[2]);
  DECREMENT(grant_ticks[3]);
  DECREMENT(grant_ticks[4])
}

active proctype Environment() {
end:
  do
  :: step_grantor(2)
  :: step_grantor(3)
  :: step_grantor(4)
  :: is_cut_off = true
  :: d_step {
       advance_grantor_clocks();
       DECREMENT(lease_ticks);
       DECREMENT(request_ticks);
       DECREMENT(ticks_until_drift)
     }
  :: d_step {
       ticks_until_drift == 0 ->
       advance_grantor_clocks();
       ticks_until_drift = GRANT_TICKS - 1
     }
  od
}
