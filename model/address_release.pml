/*
 * One dedicated address that passes from tenant to tenant. Run scripts/check-model.
 *
 * Checked: a replica that may translate a session has only one of the tenant that the store names.
 * A drain ends by the same rules.
 *
 * Each replica's view of the store can be arbitrarily old. There are any number of takeovers, and a
 * deposed owner acts until the next one commits. A confirmation can reach the store any number of
 * times, at any time. A commit is one step, as ownership.pml allows. Homes are left out, because the
 * group alone chooses the address.
 *
 * RULE(name) marks each rule. With -DOMITTED_RULE=name spin must find a violation.
 */

#define TABLE_IS_REPLICATED     1 /* An owner logs the tenant's addresses before it acts on them... */
#define OWNER_REPEATS_TABLE     2 /* ...and again in each epoch, because the buddy may lack them. */
#define EMPTY_NEEDS_NO_SESSION  3
#define EMPTY_NEEDS_BARRIER     4 /* A deposed owner confirms nothing. */
#define STORE_COMPARES_RECORD   5 /* A late confirmation ends no later release. */
#define SESSION_OUTLASTS_LEASE  6 /* A session that a deposed replica may translate keeps its port. */

#ifndef OMITTED_RULE
#define OMITTED_RULE 0
#endif
#define RULE(name) (OMITTED_RULE != name)

/* The store's versions repeat: free, allocated, releasing. Each allocation has a new tenant. */
#define LAST_VERSION 7
#define IS_ALLOCATED(version) ((version) % 3 == 1)
#define IS_RELEASING(version) ((version) % 3 == 2)
#define TENANT(version) ((version) % 3 == 0 -> 0 : (version) / 3 + 1)

byte store_version;
byte confirmed_version; /* Of the last confirmation that was sent. */
byte owner;
byte deposed_tenant; /* Of the session that a deposed replica may translate. */

/* By replica. A session is its tenant, or 0. */
bool acts_as_owner[2];
byte table_version[2];
bool is_table_logged[2];
byte bound_tenant[2];
byte translated_tenant[2];
byte barrier_version[2]; /* Is confirmed at the next commit. */

#define IS_SAFE(tenant) (tenant == 0 || tenant == TENANT(store_version))

active proctype Store() {
end:
  do
  :: d_step { !IS_RELEASING(store_version) && store_version < LAST_VERSION -> store_version++ }
  :: d_step {
       IS_RELEASING(store_version) && confirmed_version != 0 &&
           (confirmed_version == store_version || !RULE(STORE_COMPARES_RECORD)) -> store_version++
     }
  :: deposed_tenant = 0 /* The lease ends. */
  :: assert(IS_SAFE(translated_tenant[0]) && IS_SAFE(translated_tenant[1]) && IS_SAFE(deposed_tenant))
  od
}

proctype Replica(byte self; byte peer) {
end:
  do
  /* Its watch delivers the next version. */
  :: d_step {
       acts_as_owner[self] && table_version[self] < store_version ->
       table_version[self]++;
       is_table_logged[self] = RULE(TABLE_IS_REPLICATED)
     }
  /* It creates a session. */
  :: d_step {
       acts_as_owner[self] && bound_tenant[self] == 0 && IS_ALLOCATED(table_version[self]) ->
       bound_tenant[self] = TENANT(table_version[self])
     }
  /* It finds the address empty. */
  :: d_step {
       acts_as_owner[self] && IS_RELEASING(table_version[self]) &&
           (bound_tenant[self] == 0 || !RULE(EMPTY_NEEDS_NO_SESSION)) ->
       if
       :: RULE(EMPTY_NEEDS_BARRIER) -> barrier_version[self] = table_version[self]
       :: else -> confirmed_version = table_version[self]
       fi
     }
  /* It commits its log, perhaps with the end of the session. */
  :: atomic {
       owner == self ->
       acts_as_owner[peer] = false;
       if
       :: deposed_tenant == 0 || !RULE(SESSION_OUTLASTS_LEASE) -> bound_tenant[self] = 0
       :: skip
       fi;
       bound_tenant[peer] = bound_tenant[self];
       translated_tenant[self] = bound_tenant[self];
       translated_tenant[peer] = bound_tenant[self];
       if
       :: is_table_logged[self] && table_version[peer] < table_version[self] ->
          table_version[peer] = table_version[self]
       :: else
       fi;
       is_table_logged[self] = false;
       confirmed_version = (barrier_version[self] != 0 -> barrier_version[self] : confirmed_version);
       barrier_version[self] = 0
     }
  /* It takes over. */
  :: d_step {
       owner == peer ->
       owner = self;
       acts_as_owner[self] = true;
       is_table_logged[self] = RULE(TABLE_IS_REPLICATED) && RULE(OWNER_REPEATS_TABLE);
       barrier_version[self] = 0;
       deposed_tenant = (translated_tenant[peer] != 0 -> translated_tenant[peer] : deposed_tenant)
     }
  od
}

init {
  atomic {
    acts_as_owner[0] = true;
    run Replica(0, 1);
    run Replica(1, 0)
  }
}
