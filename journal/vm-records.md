# Telling the shards that a VM is gone

## Problem

`vm detach` told only the host. The VM's sessions stayed for their idle timeout, and for ever if a UDP server kept sending, because a shard cannot see that its
deliveries fail. They filled the tenant's cap and blocked drains. Shards that deliver replies themselves will also need to know each VM's host.

## Layout in etcd

The target is 400,000 VMs and 100 attachments a second. The sizes are computed, not measured.

| Option | Why not |
|---|---|
| A key for each VM, kept after the detach | 8.6 million more keys a day. |
| A key for each VM, deleted later | The repair after a loss of data relies on keys never being deleted. It would also need a collector. |
| An etcd lease for each detach | The same, and a shard that missed the expiry would write the record back. |
| **16,384 pages, chosen by a hash of the VM's id** | |

A page holds about 25 attachments at that size, and its last 16 detaches, which is 44 minutes of them at 100 a second. It has about 1.5 kB.
The write that adds a detach drops the oldest one, so nothing runs in the background, and a listing has at most 16,384 keys.

A generation for the whole page would make the repair undo a write to another VM, so pages merge VM by VM, by write time. The difficult case is a VM that only one
of two pages has: either the other page has lost it, or it has forgotten the VM's detach. Each page stores the time of the last detach that it has forgotten. A backup or an empty
store has an earlier time than any record that it lacks, so that time decides.

## A detach is an event, not a state

The first design dropped every packet of a VM whose record says "detached". But attaching must work while etcd is down, a host's configuration file
can attach a VM, and a shard can be cut off from etcd. In each case an old record would cut off a running VM. So a detach ends only the sessions that exist 1 s after the
worker has learned of it, and only if no attachment with the same tenant and address has followed. A starting shard ignores the detaches that it lists.
Every error of this rule keeps a session too long, and `vm detach --force` repeats the event.

## Finding the sessions

A scan of a shard's 190,000 sessions for each detach does not fit 100 detaches a second. Each slice links its sessions into lists by a hash of the VM's id, for 8 bytes
a session. A detach walks one list in bounded steps and fires those sessions' timers, and the expiry code checks the detach. A new owner fires every timer anyway, so a change of owner needs nothing more.

A VM that is gone without a detach record is found by [queries to its host](vm-reachability.md).
