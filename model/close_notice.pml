/*
 * The end of one tuple's sessions by its host's close notices. Run scripts/check-model.
 *
 * Checked:
 *   1. Both replicas keep the session of a live connection that a server has seen.
 *   2. Every replica, a deposed one too, translates that connection with one port.
 *   3. A TCP connection whose predecessor the host saw close has passed admission.
 *   4. Once the host has the ack for the tuple's last connection, no session counts against the cap.
 *
 * A message that has been sent can arrive any number of times, at any replica, or never. There is
 * one takeover, one move to a host whose counter is behind, one loss of the host's entry, and one
 * RST that the VM ignores. The flow is TCP or DNS, whose queries never say that their predecessor
 * has closed. A moved entry arrives within the closed timeout, or never. Idle expiry and lookups are
 * left out: a lookup reaches the flow's only session.
 *
 * RULE(name) marks each rule. With -DOMITTED_RULE=name spin must find a violation.
 */

#ifndef CONNECTION_COUNT
#define CONNECTION_COUNT 2
#endif

#define NOTICE_COMPARES_NUMBERS 1  /* A notice ends no session with a higher number. */
#define OWNER_SEES_NEW_NUMBER   2  /* No replica translates a packet with a higher number... */
#define NUMBER_NEEDS_COMMIT     3  /* ...until the owner has committed that number. */
#define SYN_ENDS_PREDECESSOR    4  /* A SYN that follows a close ends the session. */
#define ACK_NEEDS_COMMIT        5  /* An ack follows the commit of the end... */
#define ACK_NEEDS_BARRIER       6  /* ...and of a barrier, which a deposed owner cannot commit. */
#define ENDED_SESSION_HAS_PORT  7  /* A session that a deposed owner may translate keeps its port... */
#define REVIVAL_NEEDS_ADMISSION 8  /* ...and its next connection is admitted like a new flow. */
#define NOTICE_FOLLOWS_MAX_AGE  9  /* The flow's numbered packets have expired before a notice. */
#define NUMBER_HAS_MOVE_COUNTER 10
#define NO_NOTICE_AFTER_MOVE    11 /* The previous host sends none. */
#define IMPORT_REPLACES_NOTHING 12
#define RENUMBERING_CLEARS_FLAG 13 /* A moved entry's SYN has a new number, but its old connection. */

#ifndef OMITTED_RULE
#define OMITTED_RULE 0
#endif
#define RULE(name) (OMITTED_RULE != name)

#define ENTRY_COUNT (CONNECTION_COUNT + 3) /* The loss adds one entry, and the move up to two. */

#define OWNER   0
#define BUDDY   1
#define DEPOSED 2

/* The VM. Only its last connection can be live. */
bit is_dns;
byte connection;
bit is_live, must_be_admitted, has_ignored_reset, will_cancel_reset;
byte observed_port; /* As the server has seen it, or 0. */

/* The hosts. Each entry has an index from 1, under which its messages are in the network. */
mtype = { OPEN, CLOSED, NOTIFYING };
byte entry, entry_count, exported_entry, last_entry_before_move;
mtype state, exported_state;
byte counter = ENTRY_COUNT, number_base;
bit has_moved, has_lost_entry, is_last_close_acked;
byte numbers[ENTRY_COUNT + 1];
bit follows_close[ENTRY_COUNT + 1];
byte syn_connections[ENTRY_COUNT + 1]; /* 0 if the network has no SYN or query of the entry. */
bit has_notice[ENTRY_COUNT + 1], has_ack[ENTRY_COUNT + 1];

/* The slice. The log has at most one uncommitted record, which states the owner's session. */
typedef Session {
  byte port; /* 0 if there is no session. */
  byte number;
  bit has_ended;
  bit is_uncommitted /* Its Create or its number. */
}
Session sessions[3];
bit has_record, has_buddy_applied;
byte entry_to_ack; /* At the commit. */
byte last_port, admitted_connection;
bit has_taken_over, has_deposed_lease, is_inherited;

byte index, replica; /* 0 between steps. */

#define IS_ACTIVE(r) (sessions[r].port != 0 && !sessions[r].has_ended)
#define IS_HIGHER(r) (numbers[index] > sessions[r].number)

inline copy_session(destination, source) {
  sessions[destination].port = sessions[source].port;
  sessions[destination].number = sessions[source].number;
  sessions[destination].has_ended = sessions[source].has_ended;
  sessions[destination].is_uncommitted = sessions[source].is_uncommitted
}

inline remove_session(r) {
  sessions[r].port = 0;
  sessions[r].number = 0;
  sessions[r].has_ended = 0;
  sessions[r].is_uncommitted = 0
}

inline open_entry(is_after_close) {
  entry_count++;
  counter++;
  numbers[entry_count] = number_base + counter;
  follows_close[entry_count] = is_after_close;
  entry = entry_count;
  state = OPEN;
  is_last_close_acked = 0
}

inline remove_entry() {
  entry = 0;
  state = 0
}

inline send_notice(notified_entry) {
  has_notice[notified_entry] = 1;
  if
  :: RULE(NOTICE_FOLLOWS_MAX_AGE) ->
     for (index : 1 .. notified_entry) { syn_connections[index] = 0 }
  :: else
  fi
}

inline translate_packet(packet_connection) {
  if
  :: packet_connection == connection && is_live ->
     assert(observed_port == 0 || observed_port == sessions[replica].port);
     assert(!must_be_admitted || admitted_connection == connection);
     observed_port = sessions[replica].port
  :: else
  fi
}

inline end_session() {
  if
  :: RULE(ENDED_SESSION_HAS_PORT) && is_inherited -> sessions[OWNER].has_ended = 1
  :: else -> remove_session(OWNER)
  fi;
  has_record = 1
}

inline raise_number() {
  sessions[OWNER].number = (IS_HIGHER(OWNER) -> numbers[index] : sessions[OWNER].number);
  sessions[OWNER].is_uncommitted = RULE(NUMBER_NEEDS_COMMIT);
  has_record = 1
}

/* A refusal is the same as a loss. */
inline admit_packet() {
  if
  :: sessions[OWNER].port == 0 ->
     last_port++;
     sessions[OWNER].port = last_port;
     sessions[OWNER].number = numbers[index];
     sessions[OWNER].is_uncommitted = 1;
     has_record = 1;
     admitted_connection = syn_connections[index]
  :: else ->
     sessions[OWNER].has_ended = 0;
     raise_number();
     admitted_connection =
         (RULE(REVIVAL_NEEDS_ADMISSION) -> syn_connections[index] : admitted_connection)
  fi
}

inline receive_syn() {
  if
  :: IS_ACTIVE(replica) && !sessions[replica].is_uncommitted &&
     (!IS_HIGHER(replica) || (!RULE(OWNER_SEES_NEW_NUMBER) && !follows_close[index])) ->
     translate_packet(syn_connections[index])
  :: else ->
     if
     :: replica != OWNER || has_record
     :: else ->
        if
        :: !IS_ACTIVE(OWNER) -> admit_packet()
        :: IS_ACTIVE(OWNER) && RULE(SYN_ENDS_PREDECESSOR) && IS_HIGHER(OWNER) &&
           follows_close[index] ->
           end_session()
        :: else -> raise_number()
        fi
     fi
  fi
}

inline receive_notice() {
  if
  :: replica == OWNER && !has_record ->
     if
     :: IS_ACTIVE(OWNER) &&
        (sessions[OWNER].number <= numbers[index] || !RULE(NOTICE_COMPARES_NUMBERS)) ->
        end_session()
     :: else -> has_record = 1
     fi;
     entry_to_ack = index;
     has_ack[index] = has_ack[index] || !RULE(ACK_NEEDS_COMMIT)
  :: replica == DEPOSED && !IS_ACTIVE(DEPOSED) && !RULE(ACK_NEEDS_BARRIER) -> has_ack[index] = 1
  :: else
  fi
}

inline select_replica() {
  if
  :: replica = OWNER
  :: replica = BUDDY
  :: has_deposed_lease -> replica = DEPOSED
  fi
}

inline step_vm() {
  if
  :: !is_live && connection < CONNECTION_COUNT ->
     connection++;
     is_live = 1;
     index = !is_dns && (state == CLOSED || state == NOTIFYING);
     must_be_admitted = index || is_last_close_acked;
     open_entry(index);
     syn_connections[entry] = connection
  :: is_live && entry == 0 ->
     /* Any packet of the VM creates an entry. */
     open_entry(0);
     will_cancel_reset = 0;
     must_be_admitted = 0
  :: is_live && state == OPEN -> /* A retransmission. */
     if
     :: entry <= last_entry_before_move ->
        open_entry(follows_close[entry] && !RULE(RENUMBERING_CLEARS_FLAG));
        must_be_admitted = 0
     :: else
     fi;
     syn_connections[entry] = connection
  :: is_live && observed_port != 0 && state == OPEN -> /* Data has no number. */
     select_replica();
     if
     :: IS_ACTIVE(replica) -> translate_packet(connection)
     :: else
     fi
  :: is_live && !will_cancel_reset ->
     is_live = 0;
     observed_port = 0;
     must_be_admitted = 0;
     state = (state == OPEN -> CLOSED : state)
  :: is_live && observed_port != 0 && state == OPEN && !is_dns && !has_ignored_reset ->
     has_ignored_reset = 1;
     will_cancel_reset = 1;
     state = CLOSED
  :: will_cancel_reset && state == CLOSED ->
     will_cancel_reset = 0;
     state = OPEN
  fi
}

inline step_hosts() {
  if
  :: state == CLOSED && !will_cancel_reset ->
     state = NOTIFYING;
     send_notice(entry)
  :: state == NOTIFYING && has_ack[entry] ->
     is_last_close_acked = exported_entry == 0;
     remove_entry()
  :: entry != 0 && !has_lost_entry && exported_entry == 0 ->
     has_lost_entry = 1;
     remove_entry()
  :: !has_moved && entry != 0 ->
     has_moved = 1;
     last_entry_before_move = entry;
     counter = 0;
     number_base = (RULE(NUMBER_HAS_MOVE_COUNTER) -> 2 * ENTRY_COUNT : 0);
     exported_entry = entry;
     exported_state = state;
     remove_entry()
  :: exported_entry != 0 ->
     if
     :: (entry == 0 && entry_count == exported_entry) || !RULE(IMPORT_REPLACES_NOTHING) ->
        entry = exported_entry;
        state = (exported_state == OPEN && is_live -> OPEN : CLOSED)
     :: skip /* The import may fail. */
     fi;
     exported_entry = 0;
     exported_state = 0
  :: exported_state == CLOSED && !will_cancel_reset && !RULE(NO_NOTICE_AFTER_MOVE) ->
     send_notice(exported_entry)
  fi
}

inline step_slice() {
  if
  :: select(index : 1 .. ENTRY_COUNT);
     select_replica();
     if
     :: syn_connections[index] != 0 && last_port < CONNECTION_COUNT + 1 -> receive_syn()
     :: has_notice[index] -> receive_notice()
     :: else
     fi
  :: has_record && !has_buddy_applied ->
     copy_session(BUDDY, OWNER);
     has_buddy_applied = 1
  :: has_buddy_applied ->
     sessions[OWNER].is_uncommitted = 0;
     sessions[BUDDY].is_uncommitted = 0;
     has_ack[entry_to_ack] = entry_to_ack != 0;
     entry_to_ack = 0;
     has_record = 0;
     has_buddy_applied = 0
  :: !has_taken_over -> /* The next buddy has its snapshot at once. */
     has_taken_over = 1;
     has_deposed_lease = 1;
     if
     :: sessions[OWNER].port == sessions[BUDDY].port -> copy_session(DEPOSED, OWNER)
     :: else /* The deposed owner cannot commit its Create. */
     fi;
     copy_session(OWNER, BUDDY);
     is_inherited = sessions[OWNER].port != 0;
     entry_to_ack = 0;
     has_record = 0;
     has_buddy_applied = 0
  :: has_deposed_lease ->
     has_deposed_lease = 0;
     is_inherited = 0;
     remove_session(DEPOSED)
  :: sessions[OWNER].has_ended && !is_inherited && !has_record -> end_session()
  fi
}

active proctype run_system() {
  if
  :: is_dns = 0
  :: is_dns = 1
  fi;
  do
  :: atomic {
       if
       :: step_vm()
       :: step_hosts()
       :: step_slice()
       fi;
       index = 0;
       replica = 0;
       assert(observed_port == 0 ||
              (IS_ACTIVE(OWNER) && sessions[OWNER].port == observed_port &&
               IS_ACTIVE(BUDDY) && sessions[BUDDY].port == observed_port));
       assert(!is_last_close_acked || (!IS_ACTIVE(OWNER) && !IS_ACTIVE(BUDDY)))
     }
  od
}
