/*
 * Ownership of one slice that has one public port. Run scripts/check-model.
 *
 * Checked after every step:
 *   1. Both replicas in the slice record hold every session that has translated a packet, until
 *      the latest owner deletes it. A partial buddy is exempt until it has the whole table.
 *   2. No two shards, owners or buddies, can translate the port for different flows.
 *   3. No shard can translate a session whose Delete is committed, after which its tuple may get
 *      another port. A session that another VM's packet has displaced is exempt.
 *   4. The recorded buddy, partial or not, has received each session before its Create is committed.
 *
 * The lease is longer than the port quarantine, so an ordinary quarantine waits for no lease.
 *
 * Each action below is atomic and may happen whenever its guard holds, or never. That covers
 * pauses, partitions, lost messages and false alarms. A process that restarts without its table is
 * modeled as another shard. Routers are left out: the lease alone must do. etcd never loses a
 * write, so no rule for a restored etcd is modeled.
 *
 * RULE(name) marks each rule of the protocol. With -DOMITTED_RULE=name the model runs without that
 * rule, and spin must then find a violation.
 */

#ifndef SHARD_COUNT
#define SHARD_COUNT  4 /* 3 or 4. */
#endif
/* All of these at once have too many states, so each run adds some to the common actions. */
#define RESTARTS      1
#define RESETS        2
#define DISPLACEMENTS 4
#define ENDS          8
#define RETURNS       16
#define DISMISSALS    32
#define PARTIALS      64
#ifndef FEATURES
#define FEATURES RETURNS
#endif
#define HAS(feature) (((FEATURES) & feature) != 0)

#ifndef MAX_REVISION
#define MAX_REVISION 3 /* Writes to the slice record. */
#endif
/* Flows are numbered from 1. Where each port is freed by a committed Delete, invariant 3 implies
 * invariant 2, and one flow suffices. */
#ifndef MAX_FLOW
#define MAX_FLOW (HAS(RESETS) || HAS(DISPLACEMENTS) -> 2 : 1)
#endif

#define WAIT_FOR_COMMIT         1  /* Translate only after the Create is acked. */
#define CONFIRM_AFTER_TAKEOVER  2  /* Translate an unconfirmed session only after an ack. */
#define COMMIT_NEEDS_LEARNER    3  /* During replace_buddy, a commit needs the learner's ack... */
#define COMMIT_NEEDS_OLD_BUDDY  4  /* ...and the old buddy's. */
#define LEARNER_CATCHES_UP      5  /* Propose a learner only when it has the whole log. */
#define WAIT_FOR_NEW_REVISION   6  /* Only a changed revision resolves a timed-out proposal. */
#define STOP_ACKING             7  /* A new owner acks nothing of the previous epoch. */
#define KEEP_TABLE              8  /* A deposed owner keeps its table until its resync... */
#define KEEP_UNACKED_CREATE     9  /* ...including sessions with an unacked Create... */
#define KEEP_UNACKED_DELETE     10 /* ...or an unacked Delete. */
#define TRANSLATE_NEEDS_LEASE   11
#define LEASE_NEEDS_LEARNER     12 /* A lease needs the same acks as a commit, unless the proposal names
                                    * the outgoing buddy. */
#define RESET_NEEDS_PROOF       13 /* Reset only when both replicas are known to be gone. */
#define BUDDY_WAITS_FOR_COMMIT  14 /* A buddy translates only what it knows to be committed. */
#define GRANT_IN_LOG_ORDER      15 /* A buddy's lease starts once it has the log up to the grant... */
#define STORE_GRANTS_NOTHING    17 /* ...and is not renewed by a read of etcd. */
#define KEEP_AFTER_TAKEOVER     18 /* Delete no session that a former replica may hold... */
#define KEEP_AFTER_REPLACEMENT  19 /* ...also from the start of a buddy's replacement, */
#define STOP_GRANTING           20 /* which stops renewing that buddy's lease... */
#define REVOKE_DELETES          21 /* ...and revokes the uncommitted Deletes. */
#define SNAPSHOT_ENDS_LEASE     22 /* A learner does not use the lease of an earlier role. */
#define WAIT_FOR_DISMISSAL      23 /* A new buddy takes over only once its predecessor or the owner
                                    * knows of the replacement, if the record names that buddy. */
#define RESTART_KEEPS_TABLE     24 /* A restarted process has every session of its predecessor, */
#define RESTART_KEEPS_RELEASE   25 /* and each port's quarantine. */
#define RESTART_UNCONFIRMS      26 /* It translates no session whose commit was unknown. */
#define RESTART_KEEPS_RECORD    27 /* It knows the last record, and so which epochs are over. */
#define RESTART_KEEPS_PROPOSAL  28 /* It commits nothing while a replace_buddy may still apply. */
#define KEEP_AFTER_RESTART      29 /* It has forgotten the times of the replacements. */
#define LIST_REPLACED_BUDDY     30 /* The record lists each former replica... */
#define RESET_LISTS_REPLICAS    31 /* ...also those of a reset, whose XDP programs may run on, */
#define UNLIST_NEEDS_PROOF      32 /* until its lease has expired or it has returned the lease. */
#define RETURN_ENDS_LEASE       33 /* A replica disables its table before it returns the lease. */
#define RETURN_IS_CURRENT       34 /* A return from before the last replacement does not count. */
#define RETURN_NEEDS_MACHINE    35 /* A later process returns it only on the same machine. */
#define WITHHOLD_DISPLACED_PORT 36 /* Another VM's packet deletes at once, but frees no port. */
#define REOPEN_WAITS            37 /* A reset slice opens only without former replicas. */
#define OLD_TABLE_WAITS_AGAIN   38 /* The owner in between may have missed a session's end. */
#define PARTIAL_NEVER_OWNS      39 /* A takeover or a handoff needs a whole table. */
#define PARTIAL_HAS_NO_TABLE    40 /* Acks during a snapshot count only from a shard without one. */
#define PARTIAL_GETS_PENDING    41 /* They count only once the uncommitted sessions are logged again, */
#define PARTIAL_GETS_UNCONFIRMED 42 /* also those of an earlier ownership or process. */
#define PARTIAL_JOINS_QUORUM    43 /* COMMIT_NEEDS_LEARNER also holds for a partial learner. */
#define PARTIAL_LEASE_WAITS     44 /* It gets a lease only once those sessions are committed. */
#define PARTIAL_KEEPS_PENDING   45 /* A chunk does not commit a session that the log has created. */
#define PARTIAL_ENDS_WITH_STREAM 46 /* A new stream discards the partial table and its lease. */
#define PARTIAL_IS_NOT_SAVED    47 /* So does a restart. */
#define PARTIAL_UNTIL_END       48 /* The record says so until the snapshot's end is acked. */
#define PARTIAL_IS_LISTED       49 /* To release 0.7.0 it is a former replica. A reset lists it too. */

#ifndef OMITTED_RULE
#define OMITTED_RULE 0
#endif
#define RULE(name) (OMITTED_RULE != name)

/* With -DSWAP_REVISION=n the owner changes only at revision n. That removes behaviors, so it only
 * serves to find a known violation sooner. */
#ifdef SWAP_REVISION
#define MAY_SWAP (record.revision == SWAP_REVISION)
#else
#define MAY_SWAP true
#endif

#define NOBODY SHARD_COUNT
#define BIT(s) (1 << (s))

/* APPLIED: a follower has the Create, and has not learned of its commit. CLOSED: by a reset. */
mtype = { FREE, CREATING, APPLIED, ACTIVE, ENDED, DELETING, UNCONFIRMED, QUARANTINED, CLOSED };

typedef Record {
  byte revision; byte epoch = 1; byte owner = 0; byte buddy = 1; byte outgoing = NOBODY;
  byte former; /* The set of former replicas. */
  bool is_partial
};

typedef Shard {
  Record view;           /* The slice record as this shard last read it. */
  bool crashed;
  bool has_lease;        /* Its own as owner, or a granted one. It outlives the role. */

  mtype port = FREE;     /* The session table. */
  byte flow;
  bool is_inherited;     /* As owner: the session may precede a former replica's replacement. */
  bool is_displaced;
  bool waits_one_lease;  /* Before the ended session is deleted, or the withheld port is freed. */
  bool has_returned;     /* Only without RETURN_IS_CURRENT. */
  byte table_epoch;      /* The epoch of the log that filled the table. */

  byte stream = NOBODY;  /* The owner whose unfinished snapshot this shard receives. */
  bool is_early;         /* That owner counts the stream's acks. */
  bool covers_port;      /* The stream has a chunk, a Create or a Delete of the port. */
  bool may_get_lease;    /* That owner has committed an index since it started to count them. */

  byte acks;             /* As owner: the set of shards that have acked the whole log. */
  byte learner = NOBODY;
  bool preparing;        /* As owner: the buddy counts as replaced. It precedes `replacing`. */
  bool has_waited;       /* As owner: one lease has passed since then. */
  bool replacing;        /* As owner: replace_buddy is sent, and its outcome is unknown. */
  bool names_outgoing;   /* As owner: that proposal names the outgoing buddy. */
  byte dismissal         /* The revision at which this shard has learned of its replacement. */
};

Record record;                /* In etcd. */
byte proposed_buddy = NOBODY; /* A replace_buddy in flight that is based on the current revision. */
byte proposed_outgoing = NOBODY;
bool is_proposal_partial;
Shard shard[SHARD_COUNT];
byte whole_tables = 3; /* The set of shards that have one. Without PARTIALS, it is not used. */

/* History, for the invariants only. */
byte flow_count;
byte translated_flows;
byte ended_flows;
byte deleted_flows; /* Their Delete is committed. */
byte receivers;     /* The set of shards that have received the newest flow. Only with PARTIALS. */
byte serving_epoch = 1; /* The highest epoch that its owner has read. */

hidden byte i, j, k, peer;

#define IS_OWNER(s) (!shard[s].crashed && shard[s].view.owner == s)
#define IS_GONE(s)  (s >= SHARD_COUNT || shard[s].crashed)
#define IS_WHOLE(s) (!HAS(PARTIALS) || (whole_tables & BIT(s)))
#define IS_PENDING(s) (shard[s].port == CREATING || shard[s].port == UNCONFIRMED)
#define IS_WRITABLE (record.revision < MAX_REVISION)

/* Whether shard f accepts the log of shard s. */
#define FOLLOWS(f, s)                                                                       \
  (!IS_GONE(f) && shard[s].view.epoch >= shard[f].view.epoch &&                             \
   shard[s].view.epoch >= shard[f].table_epoch && !IS_OWNER(f))

#define HAS_ACK(s, f) (shard[s].acks & BIT(f))
#define IS_ACKED(s)                                                                         \
  ((HAS_ACK(s, shard[s].view.buddy) || (shard[s].replacing && !RULE(COMMIT_NEEDS_OLD_BUDDY))) && \
   (HAS_ACK(s, shard[s].learner) || !shard[s].replacing || !RULE(COMMIT_NEEDS_LEARNER) || \
    (!IS_WHOLE(shard[s].learner) && !RULE(PARTIAL_JOINS_QUORUM))))

#define IS_SERVING(s) (shard[s].has_lease || (IS_OWNER(s) && !RULE(TRANSLATE_NEEDS_LEASE)))
#define TRANSLATES(s)                                                                       \
  (IS_SERVING(s) && (shard[s].port == ACTIVE ||                                             \
                     (shard[s].port == CREATING && !RULE(WAIT_FOR_COMMIT)) ||               \
                     (shard[s].port == APPLIED && !RULE(BUDDY_WAITS_FOR_COMMIT)) ||         \
                     (shard[s].port == UNCONFIRMED && !RULE(CONFIRM_AFTER_TAKEOVER))))

#define HOLDS_LIVE_FLOWS(s) \
  (IS_GONE(s) || (translated_flows & ~ended_flows & ~BIT(shard[s].flow)) == 0)

inline check_invariants() {
  for (i : 0 .. SHARD_COUNT - 1) {
    if
    :: TRANSLATES(i) ->
       translated_flows = translated_flows | BIT(shard[i].flow);
       assert((deleted_flows & BIT(shard[i].flow)) == 0);
       for (j : 0 .. SHARD_COUNT - 1) { assert(!TRANSLATES(j) || shard[j].flow == shard[i].flow) }
    :: else
    fi
  }
  assert(HOLDS_LIVE_FLOWS(record.owner));
  assert(HOLDS_LIVE_FLOWS(record.buddy) || (record.is_partial && !IS_WHOLE(record.buddy)))
}

#define ACTION(guard, effect) d_step { guard -> effect; renew_leases(); inform_buddies(); check_invariants() }

/* ---- The lease ---- */

inline set_lease(s, value) { shard[s].has_lease = value }

/* The model's only notion of time: a wait outlasts every lease that is not renewed. The wait may
 * end at any moment, so that covers a renewal during any part of it. */
inline wait_one_lease() { for (i : 0 .. SHARD_COUNT - 1) { set_lease(i, false) } }

/* A lease only permits translation, so the worst case is to renew it whenever that is possible. */
inline renew_leases() {
  for (i : 0 .. SHARD_COUNT - 1) {
    if
    :: IS_OWNER(i) && shard[i].view.epoch == record.epoch -> set_lease(i, true) /* Read of etcd. */
    :: IS_OWNER(i) && FOLLOWS(shard[i].view.buddy, i) &&
       (!shard[i].replacing || FOLLOWS(shard[i].learner, i) || !RULE(LEASE_NEEDS_LEARNER) ||
        (shard[i].names_outgoing &&
         shard[shard[i].view.buddy].dismissal <= shard[i].view.revision)) ->
       set_lease(i, true)
    :: else
    fi
  }
}

/* Likewise, the worst case is that grants and commits reach a buddy at once. A grant that arrives
 * later ends no later, because it runs from the buddy's request. */
inline inform_buddies() {
  for (i : 0 .. SHARD_COUNT - 1) {
    peer = shard[i].view.buddy;
    if
    :: IS_OWNER(i) && FOLLOWS(peer, i) && shard[peer].table_epoch == shard[i].view.epoch ->
       if
       :: shard[peer].port == APPLIED && shard[i].port == ACTIVE &&
          shard[peer].flow == shard[i].flow -> shard[peer].port = ACTIVE
       :: else
       fi;
       shard[peer].may_get_lease =
         shard[peer].may_get_lease || (shard[peer].is_early && IS_ACKED(i) && !IS_PENDING(i));
       if
       :: (!HAS_ACK(i, peer) && RULE(GRANT_IN_LOG_ORDER)) ||
          (!IS_WHOLE(peer) && (shard[peer].stream != i ||
                               (!shard[peer].may_get_lease && RULE(PARTIAL_LEASE_WAITS)))) ||
          (shard[i].preparing && RULE(STOP_GRANTING))
       :: else ->
          set_lease(peer, shard[peer].has_lease || shard[i].has_lease)
       fi
    :: else
    fi
  }
  if
  :: !RULE(STORE_GRANTS_NOTHING) && !IS_GONE(record.buddy) -> set_lease(record.buddy, true)
  :: else
  fi
}

/* ---- The session table ---- */

inline free_port(s) {
  shard[s].port = FREE; shard[s].flow = 0; shard[s].waits_one_lease = false;
  shard[s].is_inherited = false; shard[s].is_displaced = false
}

/* Whether, as far as s knows, a replica may translate its session without following its log. */
#define IS_HELD(s) \
  (shard[s].is_inherited && (shard[s].view.former || (shard[s].preparing && !shard[s].has_waited)))

inline unconfirm(s) {
  shard[s].port = UNCONFIRMED; shard[s].is_displaced = false; shard[s].waits_one_lease = false
}

inline keep_session(s, condition) {
  shard[s].is_inherited = shard[s].is_inherited || (shard[s].flow != 0 && condition)
}

/* ---- The log ---- */

/* Unlike an Update, a Create or a Delete applies to a table that lacks the port so far. */
inline cover_port(s) {
  for (k : 0 .. SHARD_COUNT - 1) { shard[k].covers_port = shard[k].covers_port || shard[k].stream == s }
}

inline log_create(s) {
  flow_count++; receivers = HAS(PARTIALS) << s; cover_port(s);
  shard[s].port = CREATING; shard[s].flow = flow_count; shard[s].acks = 0;
  keep_session(s, shard[s].preparing && RULE(KEEP_AFTER_REPLACEMENT))
}

/* Once a successor serves, the old owner sees no traffic and ends flows that are in use. */
inline end_flow(s, status) {
  shard[s].port = status; shard[s].acks = 0;
  if
  :: shard[s].view.epoch == serving_epoch -> ended_flows = ended_flows | BIT(shard[s].flow)
  :: else
  fi
}

inline log_delete(s) { end_flow(s, DELETING); cover_port(s) }

/* The session keeps its port for one lease at most, whichever replicas are replaced meanwhile. */
inline log_end(s) { shard[s].waits_one_lease = true; end_flow(s, ENDED) }

inline displace(s) {
  shard[s].waits_one_lease = IS_HELD(s) && RULE(WITHHOLD_DISPLACED_PORT);
  shard[s].is_displaced = true;
  log_delete(s)
}

inline commit_create(s) {
  assert(!HAS(PARTIALS) || record.owner != s || (translated_flows & BIT(shard[s].flow)) ||
         (receivers & BIT(record.buddy)));
  shard[s].port = ACTIVE
}

inline commit_delete(s) {
  deleted_flows = deleted_flows | !shard[s].is_displaced << shard[s].flow;
  i = shard[s].waits_one_lease; free_port(s); shard[s].waits_one_lease = i;
  shard[s].port = QUARANTINED
}

inline copy_port(s, f) {
  free_port(f);
  if
  :: shard[s].port == DELETING -> shard[f].port = QUARANTINED
  :: else -> shard[f].port = (IS_PENDING(s) -> APPLIED : shard[s].port); shard[f].flow = shard[s].flow
  fi;
  shard[f].waits_one_lease = shard[s].waits_one_lease;
  receivers = receivers | (HAS(PARTIALS) && shard[f].flow == flow_count && flow_count > 0) << f
}

inline close_stream(f) {
  shard[f].stream = NOBODY; shard[f].is_early = false; shard[f].covers_port = false;
  shard[f].may_get_lease = false
}

/* Shard f applies the log of s, or the end of its snapshot. */
inline copy_table(s, f) {
  shard[f].table_epoch = shard[s].view.epoch;
  if
  :: f == shard[s].learner && RULE(SNAPSHOT_ENDS_LEASE) -> set_lease(f, false)
  :: else
  fi;
  copy_port(s, f);
  close_stream(f);
  whole_tables = whole_tables | HAS(PARTIALS) << f
}

inline receive_ack(s, f) { shard[s].acks = shard[s].acks | BIT(f) }

/* The commit is a separate action, so the ack can also be late or lost. */
inline replicate(s, f) {
  if
  :: ACTION(IS_OWNER(s) && !HAS_ACK(s, f) && FOLLOWS(f, s), copy_table(s, f); receive_ack(s, f))
  :: ACTION(IS_OWNER(s) && !IS_GONE(f) && IS_OWNER(f) && !RULE(STOP_ACKING), receive_ack(s, f))
  fi
}

/* ---- A snapshot whose acks count before its end ---- */

/* Release 0.7.0 never counts or sends such acks, so it takes none of these actions. */
inline open_stream(s, f) {
  close_stream(f);
  shard[f].stream = s; shard[f].table_epoch = shard[s].view.epoch;
  shard[s].acks = shard[s].acks & ~BIT(f);
  if
  :: !IS_WHOLE(f) && RULE(PARTIAL_ENDS_WITH_STREAM) -> lose_table(f)
  :: else
  fi
}

/* The follower keeps its partial table and its lease. */
inline close_streams(s, kept) {
  for (k : 0 .. SHARD_COUNT - 1) {
    if
    :: shard[k].stream == s && k != kept -> close_stream(k)
    :: else
    fi
  }
}

inline start_early_acks(s, f) {
  shard[f].is_early = true;
  shard[f].covers_port = shard[f].covers_port ||
                         (shard[s].port == CREATING && RULE(PARTIAL_GETS_PENDING)) ||
                         (shard[s].port == UNCONFIRMED && RULE(PARTIAL_GETS_UNCONFIRMED))
}

/* A record leaves a session from a chunk committed. A shard with a whole table only stages. */
inline apply_records(s, f) {
  if
  :: IS_WHOLE(f) -> receivers = receivers | BIT(f)
  :: !IS_WHOLE(f) && shard[f].covers_port &&
     !(IS_PENDING(s) && shard[f].port == ACTIVE && shard[f].flow == shard[s].flow) -> copy_port(s, f)
  :: else
  fi
}

/* A chunk follows all earlier records, and does not say whether its session is committed. */
inline apply_chunk(s, f) {
  j = shard[f].covers_port && RULE(PARTIAL_KEEPS_PENDING);
  shard[f].covers_port = true;
  apply_records(s, f);
  shard[f].port = (shard[f].port == APPLIED && !j -> ACTIVE : shard[f].port)
}

#define IS_STREAMING(s, f) (HAS(PARTIALS) && IS_OWNER(s) && FOLLOWS(f, s) && shard[f].stream == s)
inline send_snapshot(s, f) {
  if
  :: ACTION(HAS(PARTIALS) && IS_OWNER(s) && FOLLOWS(f, s) &&
            (!IS_WHOLE(f) || !RULE(PARTIAL_HAS_NO_TABLE)), open_stream(s, f))
  :: ACTION(IS_STREAMING(s, f) && !shard[f].is_early, start_early_acks(s, f))
  :: ACTION(IS_STREAMING(s, f) && !IS_WHOLE(f), apply_chunk(s, f))
  :: ACTION(IS_STREAMING(s, f) && shard[f].is_early && !HAS_ACK(s, f),
            apply_records(s, f); receive_ack(s, f))
  :: ACTION(IS_STREAMING(s, f), copy_table(s, f))
  fi
}

/* ---- The slice record ---- */

inline write_record() {
  record.revision++; record.outgoing = NOBODY; proposed_buddy = NOBODY; proposed_outgoing = NOBODY;
  is_proposal_partial = false
}

inline list_former_replica(f, condition) {
  record.former = record.former | (f != NOBODY && condition) << f
}

inline apply_replacement() {
  list_former_replica(record.buddy, RULE(LIST_REPLACED_BUDDY));
  record.former = record.former & ~BIT(proposed_buddy);
  record.is_partial = is_proposal_partial;
  i = proposed_outgoing; record.buddy = proposed_buddy; write_record(); record.outgoing = i
}

/* The write changes no replica, so the model spends no revision on it. */
inline unlist(s, f) {
  shard[s].view.former = shard[s].view.former & ~BIT(f);
  record.former = (shard[s].view.revision == record.revision -> shard[s].view.former : record.former)
}

/* An outgoing buddy that has learned of its replacement acks nothing under an earlier record. */
#define HAS_PAIR_ENDED                                                                          \
  (record.outgoing == NOBODY || shard[record.owner].view.revision == record.revision ||         \
   shard[record.outgoing].dismissal == record.revision || !RULE(WAIT_FOR_DISMISSAL))

inline apply_swap() {
  i = record.owner; record.owner = record.buddy; record.buddy = i;
  record.epoch++; record.is_partial = false;
  write_record()
}

/* Clears what only an owner uses, so that spin does not distinguish between other shards' histories. */
inline forget_ownership(s) {
  shard[s].view.revision = 0; shard[s].view.owner = NOBODY; shard[s].view.buddy = NOBODY;
  shard[s].view.former = 0; shard[s].is_inherited = false; shard[s].acks = 0
}

/* Its XDP program keeps the table and the lease. */
inline end_process(s) {
  shard[s].crashed = true; shard[s].table_epoch = 0; shard[s].view.epoch = 0;
  shard[s].dismissal = 0; shard[s].waits_one_lease = false;
  if
  :: shard[s].port != ACTIVE || !shard[s].has_lease -> lose_table(s)
  :: else
  fi;
  forget_ownership(s);
  drop_learner(s)
}

/* A reboot, or the next process's XDP program. */
inline lose_table(s) { set_lease(s, false); free_port(s) }

inline remove_buddy() {
  j = (record.is_partial -> RULE(PARTIAL_IS_LISTED) : RULE(RESET_LISTS_REPLICAS));
  list_former_replica(record.buddy, j);
  record.buddy = NOBODY; record.is_partial = false
}

/* Elsewhere a crash looks like an endless pause, so only this action needs to model it. */
inline apply_reset(s) {
  for (i : 0 .. SHARD_COUNT - 1) {
    if
    :: (i == record.owner || (i == record.buddy && !record.is_partial)) && RULE(RESET_NEEDS_PROOF) ->
       end_process(i)
    :: else
    fi
  }
  ended_flows = ended_flows | translated_flows;
  list_former_replica(record.owner, RULE(RESET_LISTS_REPLICAS));
  remove_buddy();
  lose_table(s); close_stream(s); whole_tables = whole_tables | HAS(PARTIALS) << s;
  record.former = record.former & ~BIT(s);
  record.owner = s; record.epoch++;
  write_record();
  read_record(s);
  shard[s].port = CLOSED
}

inline prepare_replacement(s) {
  shard[s].preparing = true;
  keep_session(s, RULE(KEEP_AFTER_REPLACEMENT));
  if
  :: shard[s].port == DELETING && RULE(REVOKE_DELETES) -> unconfirm(s); shard[s].acks = 0; cover_port(s)
  :: else
  fi
}

inline propose_buddy(s, is_planned) {
  shard[s].replacing = true; shard[s].names_outgoing = is_planned;
  if
  :: shard[s].view.revision == record.revision ->
     proposed_buddy = shard[s].learner;
     is_proposal_partial = !IS_WHOLE(proposed_buddy) || shard[proposed_buddy].stream == s;
     proposed_outgoing = (is_planned -> shard[s].view.buddy : NOBODY)
  :: else
  fi
}

inline drop_learner(s) {
  close_streams(s, shard[s].view.buddy);
  shard[s].acks = shard[s].acks & BIT(shard[s].view.buddy);
  shard[s].learner = NOBODY; shard[s].preparing = false; shard[s].replacing = false;
  shard[s].names_outgoing = false; shard[s].has_waited = false
}

inline step_down(s) {
  shard[s].acks = 0;
  if
  :: !RULE(KEEP_TABLE) ||
     (shard[s].port == CREATING && !RULE(KEEP_UNACKED_CREATE)) ||
     (shard[s].port == DELETING && !RULE(KEEP_UNACKED_DELETE)) -> free_port(s)
  :: else
  fi;
  if
  :: shard[s].port == CREATING || shard[s].port == DELETING -> unconfirm(s)
  :: else
  fi
}

inline read_record(s) {
  if
  :: IS_OWNER(s) && shard[s].view.epoch != record.epoch -> step_down(s)
  :: else
  fi;
  keep_session(s, record.owner == s && shard[s].view.epoch != record.epoch &&
                  RULE(KEEP_AFTER_TAKEOVER));
  if
  :: record.owner == s && shard[s].view.epoch != record.epoch && shard[s].port == ENDED &&
     shard[s].table_epoch + 1 < record.epoch -> shard[s].waits_one_lease = RULE(OLD_TABLE_WAITS_AGAIN)
  :: else
  fi;
  shard[s].view.epoch = record.epoch;
  if
  :: record.owner == s ->
     shard[s].view.revision = record.revision; shard[s].view.owner = s;
     shard[s].view.buddy = record.buddy; shard[s].view.former = record.former
  :: else -> forget_ownership(s)
  fi;
  serving_epoch = (IS_OWNER(s) -> record.epoch : serving_epoch);
  /* The other replica has it too: as the previous owner, it logged it. */
  shard[s].port = (IS_OWNER(s) && shard[s].port == APPLIED -> ACTIVE : shard[s].port);
  drop_learner(s)
}

/* The next process has the table and the lease, but no stream and no ack. */
inline restart(s) {
  if
  :: !IS_WHOLE(s) && RULE(PARTIAL_IS_NOT_SAVED) -> lose_table(s)
  :: else -> whole_tables = whole_tables | HAS(PARTIALS) << s
  fi;
  close_stream(s); close_streams(s, NOBODY);
  if
  :: (shard[s].flow == 0 -> !RULE(RESTART_KEEPS_RELEASE) : !RULE(RESTART_KEEPS_TABLE)) ->
     free_port(s)
  :: else
  fi;
  if
  :: shard[s].port == CREATING || shard[s].port == DELETING || shard[s].port == APPLIED ->
     unconfirm(s); shard[s].port = (RULE(RESTART_UNCONFIRMS) -> UNCONFIRMED : ACTIVE)
  :: else
  fi;
  shard[s].is_inherited = false;
  keep_session(s, IS_OWNER(s) && RULE(KEEP_AFTER_RESTART));
  if
  :: !RULE(RESTART_KEEPS_RECORD) && !IS_OWNER(s) -> shard[s].view.epoch = 0; shard[s].table_epoch = 0
  :: else
  fi;
  shard[s].acks = 0; shard[s].learner = NOBODY;
  shard[s].replacing = shard[s].replacing && RULE(RESTART_KEEPS_PROPOSAL);
  shard[s].preparing = shard[s].preparing && shard[s].replacing;
  shard[s].names_outgoing = false; shard[s].has_waited = false
}

/* Release 0.7.0 reads a record with a partial buddy as one without a buddy. It commits nothing under
 * that record, so its first write can be part of the same step. */
inline downgrade_owner(s) {
  restart(s); remove_buddy(); write_record(); read_record(s)
}

/* Each way in which the owner s learns that the former replica f has no lease. */
#define IS_LISTED(s, f) (IS_OWNER(s) && (shard[s].view.former & BIT(f)))
inline end_former_lease(s, f) {
  if
  :: ACTION(IS_LISTED(s, f), wait_one_lease(); unlist(s, f))
  :: ACTION(HAS(RETURNS) && IS_LISTED(s, f) && record.owner != f && record.buddy != f,
            read_record(f); set_lease(f, shard[f].has_lease && !RULE(RETURN_ENDS_LEASE));
            shard[f].has_returned = !RULE(RETURN_IS_CURRENT); unlist(s, f))
  :: ACTION(IS_LISTED(s, f) && shard[f].crashed, lose_table(f); unlist(s, f))
  :: ACTION(IS_LISTED(s, f) && (shard[f].has_returned || !RULE(UNLIST_NEEDS_PROOF) ||
                                (shard[f].crashed && !RULE(RETURN_NEEDS_MACHINE))), unlist(s, f))
  fi
}

active proctype Etcd() {
end:
  do
  /* A takeover or a handoff, at any moment and for no reason. */
  :: ACTION(IS_WRITABLE && MAY_SWAP && record.buddy != NOBODY && HAS_PAIR_ENDED &&
            (IS_WHOLE(record.buddy) || !RULE(PARTIAL_NEVER_OWNS)), apply_swap())
  /* This write changes no replica either. */
  :: ACTION(record.is_partial && (IS_WHOLE(record.buddy) || !RULE(PARTIAL_UNTIL_END)),
            record.is_partial = false)
  :: ACTION(IS_WRITABLE && proposed_buddy != NOBODY, apply_replacement())
  :: ACTION(!IS_GONE(record.outgoing) && !HAS_PAIR_ENDED,
            shard[record.outgoing].dismissal = record.revision)
  /* The write that an owner forces after a timeout, which overtakes its proposal. */
  :: ACTION(IS_WRITABLE && proposed_buddy != NOBODY, write_record())
  od
}

#define ID   (_pid - 1)
#define SELF shard[ID]
#define MAY_RECRUIT(f) \
  (IS_OWNER(ID) && SELF.learner == NOBODY && !SELF.replacing && f != ID && f != SELF.view.buddy && \
   !IS_GONE(f))

/* An unfinished snapshot ends behind every record so far, so its learner need not have acked one. */
#define MAY_PROPOSE                                                                   \
  (SELF.learner != NOBODY && !SELF.replacing && SELF.preparing && \
   (HAS_ACK(ID, SELF.learner) || !RULE(LEARNER_CATCHES_UP) || LACKS_ONLY_CREATE(SELF.learner) || \
    shard[SELF.learner].stream == ID))
/* The learner needs only the committed records. Only PARTIAL_LEASE_WAITS depends on the difference. */
#define LACKS_ONLY_CREATE(f) \
  (HAS(PARTIALS) && SELF.port == CREATING && IS_WHOLE(f) && shard[f].port == FREE)

active [SHARD_COUNT] proctype ShardProcess() {
end:
  do
  /* Sessions. */
  :: ACTION(IS_OWNER(ID) && SELF.port == FREE && flow_count < MAX_FLOW, log_create(ID))
  :: ACTION(IS_OWNER(ID) && (SELF.port == ACTIVE || SELF.port == ENDED) && !IS_HELD(ID),
            SELF.waits_one_lease = false; log_delete(ID))
  :: ACTION(HAS(ENDS) && IS_OWNER(ID) && SELF.port == ACTIVE && IS_HELD(ID), log_end(ID))
  :: ACTION(IS_OWNER(ID) && SELF.port == ENDED && !SELF.waits_one_lease, log_delete(ID))
  :: ACTION(HAS(DISPLACEMENTS) && IS_OWNER(ID) && SELF.port == ACTIVE, displace(ID))
  :: replicate(ID, SELF.view.buddy)
  :: replicate(ID, SELF.learner)
  :: send_snapshot(ID, SELF.view.buddy)
  :: send_snapshot(ID, SELF.learner)
  :: ACTION(IS_ACKED(ID) && IS_PENDING(ID), commit_create(ID))
  :: ACTION(IS_ACKED(ID) && SELF.port == DELETING, commit_delete(ID))
  :: ACTION(IS_OWNER(ID) && SELF.port == QUARANTINED && !SELF.waits_one_lease, free_port(ID))
  :: ACTION(SELF.waits_one_lease, wait_one_lease(); SELF.waits_one_lease = false)
  :: ACTION(IS_OWNER(ID) && SELF.port == CLOSED && (SELF.view.former == 0 || !RULE(REOPEN_WAITS)),
            free_port(ID))

  /* Former replicas. */
  :: end_former_lease(ID, 0)
  :: end_former_lease(ID, 1)
  :: end_former_lease(ID, 2)
#if SHARD_COUNT == 4
  :: end_former_lease(ID, 3)
#endif

  /* Replacing the buddy. */
  :: ACTION(MAY_RECRUIT(0), SELF.learner = 0)
  :: ACTION(MAY_RECRUIT(1), SELF.learner = 1)
  :: ACTION(MAY_RECRUIT(2), SELF.learner = 2)
  :: ACTION(MAY_RECRUIT(3) && shard[2].table_epoch != 0, SELF.learner = 3) /* By symmetry. */
  :: ACTION(SELF.learner != NOBODY && !SELF.preparing, prepare_replacement(ID))
  :: ACTION(HAS(RETURNS) && SELF.preparing && !SELF.has_waited, wait_one_lease(); SELF.has_waited = true)
  :: ACTION(MAY_PROPOSE, propose_buddy(ID, false))
  :: ACTION(HAS(DISMISSALS) && MAY_PROPOSE, propose_buddy(ID, true))
  :: ACTION(SELF.learner != NOBODY && (!SELF.replacing || !RULE(WAIT_FOR_NEW_REVISION)),
            drop_learner(ID))

  /* A restart, learning of a change, and recovering from the loss of both replicas. */
  :: ACTION(HAS(RESTARTS), restart(ID))
  :: ACTION(HAS(RESTARTS) && IS_WRITABLE && record.is_partial && record.owner == ID, downgrade_owner(ID))
  :: ACTION(SELF.view.revision < record.revision && (IS_OWNER(ID) || record.owner == ID),
            read_record(ID))
  :: ACTION(HAS(RESETS) && IS_WRITABLE && MAY_SWAP && ID == 2 && record.owner < 2 && record.buddy < 2 &&
            !HAS(PARTIALS), apply_reset(ID))
  /* By the partial buddy, the operator or release 0.7.0, even if that buddy has become whole. */
  :: ACTION(HAS(RESETS) && IS_WRITABLE && record.is_partial && record.owner != ID, apply_reset(ID))

  /* A replica discards its table once no record can name it. */
  :: ACTION(HAS(PARTIALS) && ID != record.owner && ID != record.buddy && ID != proposed_buddy &&
            !IS_OWNER(ID) && shard[record.owner].learner != ID,
            lose_table(ID); close_stream(ID); whole_tables = whole_tables & ~BIT(ID))
  od
}
