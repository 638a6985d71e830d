/*
 * One inherited session while a former replica may still translate it. Run scripts/check-model.
 * ownership.pml decides who the former replicas are. This model has the clock and the tenant's cap.
 *
 * At time 0 the former replica is replaced. The flow's packets reach either it or the owner, or
 * the flow closes or idles. Checked after every step:
 *   1. A live flow keeps its session, and the owner refuses none of its packets.
 *   2. The port is not free while the former replica may translate it.
 *   3. The session counts against the cap no longer than if the lease were GRACE.
 *   4. It counts while the flow is live, unless only the former replica has served the flow late.
 *   5. The port is free one idle timeout after the last possible packet.
 *
 * With -DOMITTED_RULE=name the model runs without that rule, and spin must then find a violation.
 */

#define GRACE   1 /* The confirmation timeout. */
#define TIMEOUT 3
#define MAX_TIME 24

#define KEEP_PORT_OF_ENDED   1 /* A closed connection's session keeps its port for the lease... */
#define ENDED_LEAVES_CAP     2 /* ...but not its part of the cap. */
#define OVERDUE_COUNTS       3 /* An idle session counts until a timeout after the takeover, */
#define DORMANT_LEAVES_CAP   4 /* and no longer. */
#define DORMANT_OUTLASTS_USE 5 /* It stays for a timeout after the lease's end or return, */
#define RETURN_SHORTENS_WAIT 6 /* whichever is first. */
#define REVIVAL_IS_NOT_ADMITTED 7 /* A packet revives it even if the cap is reached. */
#define WAIT_FOR_RECORDED_LEASE 8 /* The owner waits for the record's lease, not for its setting. */
#define HOLD_RECORDED_LEASE     9 /* No replica has a longer one, whatever its setting. */

#ifndef OMITTED_RULE
#define OMITTED_RULE 0
#endif
#define RULE(name) (OMITTED_RULE != name)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

mtype = { ACTIVE, DORMANT, ENDED, FREE };

byte now;
byte lease_end;        /* Of the former replica. */
byte wait_end;         /* The owner's bound of that. */
byte known_packet;     /* The last that the owner has seen. */
mtype session = ACTIVE;

/* History, for the invariants only. */
byte last_packet;
bool is_closed;
byte return_time = MAX_TIME;

#define IS_LIVE    (!is_closed && now < last_packet + TIMEOUT)
#define IS_COUNTED (session == ACTIVE || (session == ENDED && !RULE(ENDED_LEAVES_CAP)) || \
                    (session == DORMANT && !RULE(DORMANT_LEAVES_CAP)))

/* The owner's timers fire on time. */
inline run_timers() {
  if
  :: session == ACTIVE && now >= MAX(known_packet, (RULE(OVERDUE_COUNTS) -> GRACE : 0)) + TIMEOUT ->
     session = DORMANT
  :: else
  fi;
  if
  :: session == DORMANT && now >= wait_end + (RULE(DORMANT_OUTLASTS_USE) -> TIMEOUT : 0) -> session = FREE
  :: session == ENDED && (now >= wait_end || !RULE(KEEP_PORT_OF_ENDED)) -> session = FREE
  :: else
  fi
}

inline check_invariants() {
  assert(!IS_LIVE || session != FREE);
  assert(now >= lease_end || session != FREE);
  assert(!IS_COUNTED || (!is_closed && now < MAX(known_packet, GRACE) + TIMEOUT));
  assert(IS_COUNTED || !IS_LIVE || last_packet > MAX(known_packet, GRACE));
  assert(session == FREE || now < MAX(MAX(known_packet, GRACE), MIN(wait_end, return_time)) + TIMEOUT)
}

#define ACTION(guard, effect) d_step { guard -> effect; run_timers(); check_invariants() }

init {
  byte recorded_lease, holder_setting, owner_setting;
  bool is_cap_reached;
  atomic {
    select(recorded_lease : 1 .. 8); select(holder_setting : 1 .. 8); select(owner_setting : 1 .. 8);
    if :: is_cap_reached = true :: skip fi;
    lease_end = (RULE(HOLD_RECORDED_LEASE) -> MIN(holder_setting, recorded_lease) : holder_setting);
    wait_end = (RULE(WAIT_FOR_RECORDED_LEASE) -> recorded_lease : owner_setting);
    recorded_lease = 0; holder_setting = 0; owner_setting = 0
  }
end:
  do
  :: ACTION(now < MAX_TIME, now++)
  :: ACTION(IS_LIVE && now < lease_end, last_packet = now)
  :: ACTION(IS_LIVE,
            assert(session == ACTIVE || !is_cap_reached || RULE(REVIVAL_IS_NOT_ADMITTED));
            last_packet = now; known_packet = now; session = ACTIVE)
  :: ACTION(IS_LIVE, is_closed = true; session = ENDED) /* The host's notice. */
  :: ACTION(now < wait_end && return_time == MAX_TIME,
            return_time = now; lease_end = MIN(lease_end, now);
            wait_end = (RULE(RETURN_SHORTENS_WAIT) -> now : wait_end))
  od
}
