# An attach that reserves its address, and calls one host

## Problem

An attach asked every host for its VMs to find a duplicate address, and wrote etcd afterwards. That had three faults, each reproduced:

- Two concurrent attaches both passed the check (8 of 8 tries). A SYN of the second VM then ended the first VM's session.
- One silent host made every attach and detach take 5.1 s, against 54 ms. With 2,000 hosts behind TLS an attach cost 12.6 CPU-seconds.
- With a silent host the command listed all 16,384 VM pages: 660 ms of etcd's CPU, against 22 ms.

## Where the reservation lives

| Option | Why not |
|---|---|
| A key for each address | Keys are never deleted, because the repair after a loss of data relies on that. Tenants choose addresses, so the keys have no bound. |
| A lock key for each hash of an address, and a check against a watched copy of all VMs | It suits a server, but a command has no watch and would list every page. |
| Pages of reservations with one generation each | After a restore from a backup, one attach would overwrite the repair of its page. |
| **Pages of the same type as the VMs' pages, chosen by a hash of tenant and address** | |

Reusing the type gave the merge, the bounded tombstones and the shards' write-back for about 60 lines. An entry is keyed by the VM, not by the address,
so it can also describe the duplicates that 0.6.0 may have left.

My first plan treated an entry as the truth. But the migration can reserve the address of a VM that is detached at that moment, and so can a merge after a loss of data.
So an entry only points to a VM's record, and a conflict needs that record to agree. The transaction compares every key that the plan has read, which
`etcd::ApplyKeyChange()` finds by running the plan until it asks for no new key. The old `ApplyChange()` listed the placement map and all slices for each record.

VMs of 0.6.0 have no entry. The first attach that finds no marker page lists the VMs once, writes their entries and then the marker. An upgrade step
would have been less code, but forgetting it would silently remove the protection. With 40,000 VMs that first attach took 10.7 s, and the next 50 ms (one run).

## Why there are two requests to the host

The goal was one. The record must come before the host has the attachment, or two attaches could both carry traffic for a moment. But shards act on records:
a record with a new move counter supersedes a VM that only the host's `[[vms]]` has, even if the host then refuses the request. And a silent host would leave
a reservation that nobody may free, since the request may still arrive; with a tenth of the hosts silent, that is ten a second.
So a read-only request comes first, and returns the host's endpoint and VMs. The second request attaches and waits for the gateway's answer, which
used to be a poll. Both share one connection.

A repeated attach sends the attachment that the host already has. It used to issue a new move counter and copy the flows.

## The detach

It asks the recorded host, and the others only if that does not settle it: no record, no etcd, or a host that may hold an older attachment. The API never asks
the others. A detach that has not asked everyone raises the ended move counter to the current time, so it also ends an unrecorded attachment of an earlier second. [An interrupted move](bug-interrupted-move.md) needs more.

The agent marks a device that it creates with an interface alias, and deletes only such a device. A flag in the saved attachments would have changed their
format, and been wrong after someone replaced the device.

## What it gives up

- An attach needs etcd. `vm move`, `vm sign` and `[[vms]]` do not.
- A VM that only another host's `[[vms]]` has is invisible to the check until `vm refresh` has recorded it.
- In the moment between a loss of etcd's data and the shards' write-back, the command can miss a reservation. The API's watch knows of the loss, and it refuses.
