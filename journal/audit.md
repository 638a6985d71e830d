# An independent audit with kernel sockets

The simulator and `shardnat load` use simulated endpoints and were written beside the gateway, so they can share its
wrong assumptions. [The audit](../docs/audit.md) was written from the documentation alone.

## When a flow is live

Tracking each flow's state would copy the gateway's logic. Instead every delivered message proves one fact: the flow had
its public endpoint from the receive time until at least the send time plus the idle timeout. Endpoint changes, double
bindings, quarantines and the cap all become comparisons of such intervals, which need no tolerance on one machine.

To test their sharpness, a real cluster ran with settings slightly different from those that the checker assumed. One
40 s run reported all three differences: a cap of 61 for 60, a quarantine of 7 s for 8 s, and an idle timeout of 20 s for 30 s.

## What it found

| Observation | Outcome |
|---|---|
| A paused owner resumed and sent an ICMP refusal for a datagram that its successor had admitted (P0) | Fixed: refusals wait for a barrier, as RSTs do |
| A slice whose owner changed more often than the idle timeout held 484 sessions for about 60 live flows, and refused tenants that had few live ones | Open. Each change of owner restarts the timers, even a handoff, which could carry the idle times instead |
| With one of three shards evacuated and another failed, every new flow was refused (P6) | At first kept, so that an evacuated shard stayed safe to stop. That gained nothing: stopping it as a buddy only brings the same refusals back. Fixed: it is the buddy of last resort, and `status` says that it is not safe to stop |
| A server's RST after a takeover leaves an idle session to its established timeout: 13 of 60 connections after one of four shards crashed | Open, and documented. It can delay a drain by that timeout |

## Where the checker was wrong

| False or missing report | Cause | Correction |
|---|---|---|
| An 8 s stall | One lost datagram, and then the flow's planned silence | A UDP wait ends when the sender stops trying |
| A lost first packet, with a SYN retried after 19 ms | The short quarantine reused a port within the server's TIME_WAIT | Only a SYN timeout counts |
| Refusals outside a fault | The sessions above had put the tenant over its share of ports | The check computes the documented share, and another check looks for leaked ports |
| A 5 s TCP stall | A router crashed during a retransmission that followed a 10 s outage, and the backoff doubled | Backoff is followed for each flow, until that flow recovers |
| None, although a port was reused while its flow's last FIN was still being retransmitted | A flow ended when its second FIN was sent | It ends when that FIN arrives. A record from before the gateway's fix then failed, and later ones pass |
