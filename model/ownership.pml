/*
 * Ownership of one slice that has one public port. Run scripts/check-model.
 *
 * Checked after every step:
 *   1. Both replicas in the slice record hold every session that has translated a packet, until
 *      the latest owner deletes it.
 *   2. No two shards, owners or buddies, can translate the port for different flows.
 *   3. No shard can translate a session whose Delete is committed, after which its tuple may get
 *      another port. Only -DCHECK_DELETES=1 checks this, and applies each DELETE_RULE(name).
 *      The other two must hold without those rules, because another VM's packet deletes at once.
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
#ifndef CHECK_DELETES
#define CHECK_DELETES 0
#endif
#define MAX_REVISION 3 /* Writes to the slice record. */
#define MAX_FLOW     (2 - CHECK_DELETES) /* Flows are numbered from 1. */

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
#define GRANT_ENDS_WITH_LEASE   16 /* ...never outlasts the owner's... */
#define STORE_GRANTS_NOTHING    17 /* ...and is not renewed by a read of etcd. */
#define KEEP_AFTER_TAKEOVER     18 /* Delete no session until the earlier leases have ended... */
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
#define KEEP_AFTER_RESTART      29 /* It has forgotten the replaced buddies, so every lease counts. */

#ifndef OMITTED_RULE
#define OMITTED_RULE 0
#endif
#define RULE(name) (OMITTED_RULE != name)
#define DELETE_RULE(name) (CHECK_DELETES && RULE(name))

/* With -DSWAP_REVISION=n the owner changes only at revision n. That removes behaviors, so it only
 * serves to find a known violation sooner. */
#ifdef SWAP_REVISION
#define MAY_SWAP (record.revision == SWAP_REVISION)
#else
#define MAY_SWAP true
#endif

#define NOBODY SHARD_COUNT
#define BIT(s) (1 << (s))

/* APPLIED: a follower has the Create, and has not learned of its commit. */
mtype = { FREE, CREATING, APPLIED, ACTIVE, DELETING, UNCONFIRMED, QUARANTINED };

typedef Record { byte revision; byte epoch = 1; byte owner = 0; byte buddy = 1; byte outgoing = NOBODY };

typedef Shard {
  Record view;           /* The slice record as this shard last read it. */
  bool crashed;
  bool has_lease;        /* Its own as owner, or a granted one. It outlives the role. */

  mtype port = FREE;     /* The session table. */
  byte flow;
  byte older_leases;     /* The set of shards whose lease began before this port's quarantine,
                          * or before its session's last takeover or replacement. */
  byte table_epoch;      /* The epoch of the log that filled the table. */

  byte acks;             /* As owner: the set of shards that have acked the whole log. */
  byte learner = NOBODY;
  bool preparing;        /* As owner: the buddy counts as replaced. It precedes `replacing`. */
  bool replacing;        /* As owner: replace_buddy is sent, and its outcome is unknown. */
  bool names_outgoing;   /* As owner: that proposal names the outgoing buddy. */
  byte dismissal         /* The revision at which this shard has learned of its replacement. */
};

Record record;                /* In etcd. */
byte proposed_buddy = NOBODY; /* A replace_buddy in flight that is based on the current revision. */
byte proposed_outgoing = NOBODY;
Shard shard[SHARD_COUNT];

/* History, for the invariants only. */
byte flow_count;
byte translated_flows;
byte ended_flows;
byte deleted_flows; /* Their Delete is committed. */
byte serving_epoch = 1; /* The highest epoch that its owner has read. */

hidden byte i, j, peer, is_new;

#define IS_OWNER(s) (!shard[s].crashed && shard[s].view.owner == s)
#define IS_GONE(s)  (s >= SHARD_COUNT || shard[s].crashed)
#define IS_WRITABLE (record.revision < MAX_REVISION)

/* Whether shard f accepts the log of shard s. */
#define FOLLOWS(f, s)                                                                       \
  (!IS_GONE(f) && shard[s].view.epoch >= shard[f].view.epoch &&                             \
   shard[s].view.epoch >= shard[f].table_epoch && !IS_OWNER(f))

#define HAS_ACK(s, f) (shard[s].acks & BIT(f))
#define IS_ACKED(s)                                                                         \
  ((HAS_ACK(s, shard[s].view.buddy) || (shard[s].replacing && !RULE(COMMIT_NEEDS_OLD_BUDDY))) && \
   (HAS_ACK(s, shard[s].learner) || !shard[s].replacing || !RULE(COMMIT_NEEDS_LEARNER)))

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
  assert(HOLDS_LIVE_FLOWS(record.owner) && HOLDS_LIVE_FLOWS(record.buddy))
}

#define ACTION(guard, effect) d_step { guard -> effect; renew_leases(); inform_buddies(); check_invariants() }

/* ---- The lease ---- */

inline set_lease(s, value) {
  shard[s].has_lease = value;
  for (j : 0 .. SHARD_COUNT - 1) { shard[j].older_leases = shard[j].older_leases & ~BIT(s) }
}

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

/* The lease of f now lasts as long as that of s, so it is older only than what both precede. */
inline grant_lease(s, f) {
  shard[f].has_lease = true;
  for (j : 0 .. SHARD_COUNT - 1) {
    if
    :: shard[j].older_leases & BIT(s) -> shard[j].older_leases = shard[j].older_leases | is_new << f
    :: else -> shard[j].older_leases = shard[j].older_leases & ~BIT(f)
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
       if
       :: (!HAS_ACK(i, peer) && RULE(GRANT_IN_LOG_ORDER)) ||
          (shard[i].preparing && DELETE_RULE(STOP_GRANTING))
       :: else ->
          if
          :: !RULE(GRANT_ENDS_WITH_LEASE) -> set_lease(peer, true)
          :: RULE(GRANT_ENDS_WITH_LEASE) && shard[i].has_lease ->
             is_new = !shard[peer].has_lease; grant_lease(i, peer)
          :: else
          fi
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

inline free_port(s) { shard[s].port = FREE; shard[s].flow = 0; shard[s].older_leases = 0 }

inline record_older_leases(s) {
  for (i : 0 .. SHARD_COUNT - 1) {
    shard[s].older_leases = shard[s].older_leases | (shard[i].has_lease << i)
  }
}

/* The model's only notion of time: a wait outlasts every lease that began before it. */
inline wait_for_older_leases(s) {
  for (i : 0 .. SHARD_COUNT - 1) {
    if
    :: shard[s].older_leases & BIT(i) -> set_lease(i, false)
    :: else
    fi
  }
}

/* If `condition` holds, the Delete of the session of s waits for the current leases. */
inline keep_session(s, condition) {
  if
  :: shard[s].flow != 0 && condition -> record_older_leases(s)
  :: else
  fi
}

inline start_quarantine(s) { free_port(s); shard[s].port = QUARANTINED; record_older_leases(s) }

inline end_quarantine(s) { wait_for_older_leases(s); free_port(s) }

/* ---- The log ---- */

inline log_create(s) {
  flow_count++;
  shard[s].port = CREATING; shard[s].flow = flow_count; shard[s].acks = 0;
  keep_session(s, shard[s].preparing && DELETE_RULE(KEEP_AFTER_REPLACEMENT))
}

/* Once a successor serves, the old owner sees no traffic and expires flows that are in use. */
inline log_delete(s) {
  wait_for_older_leases(s);
  shard[s].port = DELETING; shard[s].acks = 0;
  if
  :: shard[s].view.epoch == serving_epoch -> ended_flows = ended_flows | BIT(shard[s].flow)
  :: else
  fi
}

inline commit_delete(s) {
  deleted_flows = deleted_flows | CHECK_DELETES << shard[s].flow;
  start_quarantine(s)
}

/* Shard f applies the log of s, or installs its snapshot. */
inline copy_table(s, f) {
  shard[f].table_epoch = shard[s].view.epoch;
  if
  :: f == shard[s].learner && DELETE_RULE(SNAPSHOT_ENDS_LEASE) -> set_lease(f, false)
  :: else
  fi;
  if
  :: shard[s].port == DELETING -> start_quarantine(f)
  :: else ->
     shard[f].port =
       (shard[s].port == CREATING || shard[s].port == UNCONFIRMED -> APPLIED : shard[s].port);
     shard[f].flow = shard[s].flow;
     shard[f].older_leases = (shard[s].port == QUARANTINED -> shard[s].older_leases : 0)
  fi
}

inline receive_ack(s, f) { shard[s].acks = shard[s].acks | BIT(f) }

/* The commit is a separate action, so the ack can also be late or lost. */
inline replicate(s, f) {
  if
  :: ACTION(IS_OWNER(s) && !HAS_ACK(s, f) && FOLLOWS(f, s), copy_table(s, f); receive_ack(s, f))
  :: ACTION(IS_OWNER(s) && !IS_GONE(f) && IS_OWNER(f) && !RULE(STOP_ACKING), receive_ack(s, f))
  fi
}

/* ---- The slice record ---- */

inline write_record() {
  record.revision++; record.outgoing = NOBODY; proposed_buddy = NOBODY; proposed_outgoing = NOBODY
}

inline apply_replacement() {
  i = proposed_outgoing; record.buddy = proposed_buddy; write_record(); record.outgoing = i
}

/* An outgoing buddy that has learned of its replacement acks nothing under an earlier record. */
#define HAS_PAIR_ENDED                                                                          \
  (record.outgoing == NOBODY || shard[record.owner].view.revision == record.revision ||         \
   shard[record.outgoing].dismissal == record.revision || !RULE(WAIT_FOR_DISMISSAL))

inline apply_swap() {
  i = record.owner; record.owner = record.buddy; record.buddy = i;
  record.epoch++;
  write_record()
}

/* Clears the state, so that spin does not distinguish between crashed shards' histories. */
inline crash(s) {
  shard[s].crashed = true; shard[s].table_epoch = 0; shard[s].acks = 0;
  shard[s].view.revision = 0; shard[s].view.epoch = 0;
  shard[s].dismissal = 0; shard[s].view.owner = NOBODY; shard[s].view.buddy = NOBODY;
  set_lease(s, false);
  free_port(s);
  drop_learner(s)
}

/* Elsewhere a crash looks like an endless pause, so only this action needs to model it. */
inline apply_reset(s) {
  for (i : 0 .. SHARD_COUNT - 1) {
    if
    :: (i == record.owner || i == record.buddy) && RULE(RESET_NEEDS_PROOF) -> crash(i)
    :: else
    fi
  }
  ended_flows = ended_flows | translated_flows;
  record.owner = s; record.buddy = NOBODY; record.epoch++;
  write_record();
  read_record(s);
  start_quarantine(s)
}

inline prepare_replacement(s) {
  shard[s].preparing = true;
  keep_session(s, DELETE_RULE(KEEP_AFTER_REPLACEMENT));
  if
  :: shard[s].port == DELETING && DELETE_RULE(REVOKE_DELETES) ->
     shard[s].port = UNCONFIRMED; shard[s].acks = 0
  :: else
  fi
}

inline propose_buddy(s, is_planned) {
  shard[s].replacing = true; shard[s].names_outgoing = is_planned;
  if
  :: shard[s].view.revision == record.revision ->
     proposed_buddy = shard[s].learner;
     proposed_outgoing = (is_planned -> shard[s].view.buddy : NOBODY)
  :: else
  fi
}

inline drop_learner(s) {
  shard[s].acks = shard[s].acks & BIT(shard[s].view.buddy);
  shard[s].learner = NOBODY; shard[s].preparing = false; shard[s].replacing = false;
  shard[s].names_outgoing = false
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
  :: shard[s].port == CREATING || shard[s].port == DELETING -> shard[s].port = UNCONFIRMED
  :: else
  fi
}

inline read_record(s) {
  if
  :: IS_OWNER(s) && shard[s].view.epoch != record.epoch -> step_down(s)
  :: else
  fi;
  keep_session(s, record.owner == s && shard[s].view.epoch != record.epoch &&
                  DELETE_RULE(KEEP_AFTER_TAKEOVER));
  shard[s].view.revision = record.revision; shard[s].view.epoch = record.epoch;
  shard[s].view.owner = record.owner; shard[s].view.buddy = record.buddy;
  serving_epoch = (IS_OWNER(s) -> record.epoch : serving_epoch);
  /* The other replica has it too: as the previous owner, it logged it. */
  shard[s].port = (IS_OWNER(s) && shard[s].port == APPLIED -> ACTIVE : shard[s].port);
  drop_learner(s)
}

/* The next process has the table and the lease, but no stream and no ack. */
inline restart(s) {
  if
  :: (shard[s].port == QUARANTINED -> !RULE(RESTART_KEEPS_RELEASE) : !RULE(RESTART_KEEPS_TABLE)) ->
     free_port(s)
  :: else
  fi;
  if
  :: shard[s].port == CREATING || shard[s].port == DELETING || shard[s].port == APPLIED ->
     shard[s].port = (RULE(RESTART_UNCONFIRMS) -> UNCONFIRMED : ACTIVE)
  :: else
  fi;
  if
  :: shard[s].flow != 0 -> shard[s].older_leases = 0
  :: else
  fi;
  keep_session(s, IS_OWNER(s) && DELETE_RULE(KEEP_AFTER_RESTART));
  if
  :: !RULE(RESTART_KEEPS_RECORD) && !IS_OWNER(s) -> shard[s].view.epoch = 0; shard[s].table_epoch = 0
  :: else
  fi;
  shard[s].acks = 0; shard[s].learner = NOBODY;
  shard[s].replacing = shard[s].replacing && RULE(RESTART_KEEPS_PROPOSAL);
  shard[s].preparing = shard[s].preparing && shard[s].replacing;
  shard[s].names_outgoing = false
}

active proctype Etcd() {
end:
  do
  /* A takeover or a handoff, at any moment and for no reason. */
  :: ACTION(IS_WRITABLE && MAY_SWAP && record.buddy != NOBODY && HAS_PAIR_ENDED, apply_swap())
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

#define MAY_PROPOSE                                                                   \
  (SELF.learner != NOBODY && !SELF.replacing && (SELF.preparing || !CHECK_DELETES) && \
   (HAS_ACK(ID, SELF.learner) || !RULE(LEARNER_CATCHES_UP)))

active [SHARD_COUNT] proctype ShardProcess() {
end:
  do
  /* Sessions. */
  :: ACTION(IS_OWNER(ID) && SELF.port == FREE && flow_count < MAX_FLOW, log_create(ID))
  :: ACTION(IS_OWNER(ID) && SELF.port == ACTIVE, log_delete(ID))
  :: replicate(ID, SELF.view.buddy)
  :: replicate(ID, SELF.learner)
  :: ACTION(IS_ACKED(ID) && (SELF.port == CREATING || SELF.port == UNCONFIRMED), SELF.port = ACTIVE)
  :: ACTION(IS_ACKED(ID) && SELF.port == DELETING, commit_delete(ID))
  :: ACTION(IS_OWNER(ID) && SELF.port == QUARANTINED, end_quarantine(ID))

  /* Replacing the buddy. */
  :: ACTION(MAY_RECRUIT(0), SELF.learner = 0)
  :: ACTION(MAY_RECRUIT(1), SELF.learner = 1)
  :: ACTION(MAY_RECRUIT(2), SELF.learner = 2)
  :: ACTION(MAY_RECRUIT(3) && shard[2].table_epoch != 0, SELF.learner = 3) /* By symmetry. */
  :: ACTION(CHECK_DELETES && SELF.learner != NOBODY && !SELF.preparing, prepare_replacement(ID))
  :: ACTION(MAY_PROPOSE, propose_buddy(ID, false))
  :: ACTION(MAY_PROPOSE, propose_buddy(ID, true))
  :: ACTION(SELF.learner != NOBODY && (!SELF.replacing || !RULE(WAIT_FOR_NEW_REVISION)),
            drop_learner(ID))

  /* A restart, learning of a change, and recovering from the loss of both replicas. */
  :: ACTION(SHARD_COUNT == 3 && !SELF.crashed, restart(ID)) /* With 4 it has too many states. */
  :: ACTION(SELF.view.revision < record.revision && (IS_OWNER(ID) || record.owner == ID),
            read_record(ID))
  :: ACTION(IS_WRITABLE && MAY_SWAP && ID == 2 && record.owner < 2 && record.buddy < 2,
            apply_reset(ID))
  od
}
