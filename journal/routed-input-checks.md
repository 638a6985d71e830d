# What a routed shard accepts from a host

A review of the routed data path found that a shard trusted an authentic datagram too far. Each case below has a test in
`src/shard/data_path_test.cc` that failed first.

## Blocked destinations

Only first packets were checked, against the list from the start of the process. The options for sessions in the fast path:

| Option | Cost |
|---|---|
| A prefix table in the XDP program | A lookup for every packet, and more paths for the verifier |
| Delete the sessions | Both replicas must agree, and a mistaken reload would end connections for good |
| **Leave the sessions to the worker** | One scan of the worker's sessions when the filter changes, and the replies of blocked sessions pass the worker |

The third changes nothing in the translator. None of the three was measured. A node's address that a configured prefix already covers starts no
scan, so with the default private ranges a new host costs nothing.

The filter has the configured prefixes, the routers, the machine's own addresses as of the last start or reload, every registered shard and the
host of every known VM. The address of a removed shard or host stays blocked until the process restarts.

## Captured datagrams

The fast path compares a send time with the latest one of the attachment. That alone leaves the last datagrams of a silent VM valid for ever, and
first packets never reached it. The worker now uses the hosts' method (`tunnel::PeerClock`), which also counts the time since the sender's clock
last advanced. It cannot judge a VM that it has not heard from.

A message between slices names its sender's process and send time, and gets the same check. The fast path [now has it too](bug-captured-datagrams-stay-valid.md).

## Detaches

A datagram with the move counter of a detach record counted as a new attachment, so a packet in flight, or a host that had missed
`vm detach --force`, revived the VM. It is now superseded, and `vm attach` issues a greater counter.

A VM without a record is forgotten after 10 to 20 minutes without a datagram, unless it has sessions. Their replies need its location.
