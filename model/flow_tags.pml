/*
 * Successive flows on one tuple, whose packets reach either the owner or a deposed owner. Run
 * scripts/check-model. The deposed owner has the first flow's session, and commits nothing.
 * dormancy.pml keeps that session's port meanwhile. Checked for every packet:
 *   1. A flow has one public endpoint.
 *   2. A flow that starts on an ended or dormant session gets no address that was drained before.
 *   3. The deposed owner serves the first flow while its host has the tag, unless it has seen another.
 *
 * One case is exempt from 1: a datagram flow whose session is dormant when its host loses the entry
 * cannot be told from a new one.
 *
 * With -DOMITTED_RULE=name the model runs without that rule, and spin must then find a violation.
 */

#define FLOW_COUNT 3
#define MAX_TAG    6
#define UNKNOWN    0

#define OTHER_TAG_WAITS       1 /* A packet with another tag than its session's waits for a commit. */
#define UNKNOWN_TAG_WAITS     2 /* So does one without a tag, */
#define UNCOMMITTED_TAG_WAITS 3 /* and any while the session's tag is not committed. */
#define OTHER_TAG_IS_NEW_FLOW 4 /* On a dormant session, it passes admission. */
#define SAME_TAG_REVIVES      5 /* The session's own flow does not. */
#define OWNER_ADOPTS_TAG      6 /* A datagram flow's new tag becomes that of the session. */
#define ONLY_OWNER_SENDS_TAG  7 /* A connection's host learns the tag only after that commit. */

#ifndef OMITTED_RULE
#define OMITTED_RULE 0
#endif
#define RULE(name) (OMITTED_RULE != name)

mtype = { ACTIVE, DORMANT, ENDED };

bool is_tcp;
bool is_drained; /* The address of endpoint 1. */

/* The host. A connection sends only SYNs, which carry `number`, until one is answered. */
byte flow = 1;
byte number = 1;
byte host_tag = 1;
bool is_connecting;

mtype session = ACTIVE;
byte owner_tag = 1;
byte owner_endpoint = 1;

byte deposed_tag = 1; /* Its endpoint is 1. */
bool is_deposed_tag_uncommitted;

/* History, for the invariants only. */
byte seen_endpoint = 1; /* Of the current flow, or 0. */
bool must_avoid_drained_address;

inline send_from(endpoint) {
  assert(seen_endpoint == 0 || seen_endpoint == endpoint);
  assert(!must_avoid_drained_address || endpoint != 1);
  seen_endpoint = endpoint
}

inline admit_flow() {
  owner_endpoint = (is_drained && owner_endpoint == 1 -> 2 : owner_endpoint);
  owner_tag = number
}

inline receive_at_owner() {
  if
  :: session == ENDED -> admit_flow()
  :: session == DORMANT && is_connecting -> admit_flow()
  :: session == DORMANT && !is_tcp &&
     (host_tag != owner_tag -> RULE(OTHER_TAG_IS_NEW_FLOW) : !RULE(SAME_TAG_REVIVES)) -> admit_flow()
  :: else
  fi;
  session = ACTIVE;
  if
  :: is_connecting || (!is_tcp && RULE(OWNER_ADOPTS_TAG)) -> owner_tag = number
  :: else
  fi;
  send_from(owner_endpoint);
  host_tag = (is_tcp -> owner_tag : host_tag); /* By the SYN-ACK or a Redirect. */
  is_connecting = false
}

#define MAY_DEPOSED_TRANSLATE \
  (!is_connecting && (!is_deposed_tag_uncommitted || !RULE(UNCOMMITTED_TAG_WAITS)) && \
   (host_tag == deposed_tag || (host_tag == UNKNOWN -> !RULE(UNKNOWN_TAG_WAITS) : !RULE(OTHER_TAG_WAITS))))

inline receive_at_deposed_owner() {
  if
  :: MAY_DEPOSED_TRANSLATE -> send_from(1)
  :: else ->
     assert(host_tag != 1 || is_connecting || is_deposed_tag_uncommitted);
     if
     :: is_connecting || !is_tcp -> deposed_tag = number; is_deposed_tag_uncommitted = true
     :: else -> host_tag = (RULE(ONLY_OWNER_SENDS_TAG) -> host_tag : deposed_tag)
     fi
  fi
}

inline start_next_flow() {
  flow++;
  number++;
  host_tag = (is_tcp -> host_tag : number);
  is_connecting = is_tcp;
  seen_endpoint = 0;
  must_avoid_drained_address = is_drained && session != ACTIVE
}

inline lose_entry() {
  number++;
  host_tag = (is_tcp -> UNKNOWN : number)
}

/* A flow that the owner has not heard from may be live through the deposed owner, or about to idle out. */
#define MAY_BECOME_DORMANT \
  (session == ACTIVE && (is_tcp || host_tag == owner_tag || seen_endpoint == 0 || !has_lost_entry))

init {
  bool has_lost_entry; /* Since the flow's last packet at the owner. */
  if :: is_tcp = true :: skip fi;
end:
  do
  :: d_step { receive_at_owner(); has_lost_entry = false }
  :: d_step { receive_at_deposed_owner() }
  :: is_drained = true
  :: d_step { MAY_BECOME_DORMANT -> session = DORMANT }
  :: d_step { flow < FLOW_COUNT && number < MAX_TAG -> start_next_flow() }
  :: d_step { flow < FLOW_COUNT && number < MAX_TAG && is_tcp -> session = ENDED; start_next_flow() }
  :: d_step { number < MAX_TAG && (is_tcp || session == ACTIVE) -> lose_entry(); has_lost_entry = true }
  od
}
