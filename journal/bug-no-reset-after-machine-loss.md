# Ended and expired connections got no RST during a lease

A model tester of the core found it. After the loss of one machine, a VM's writes on deleted or expired connections got no answer, so its applications hung.

## Cause

Such a session keeps its port for the lost replica's lease, as `ended` or `dormant`. The owner dropped its segments, because only a lookup's miss led to a RST.

## Fix

A segment of an ended session is now treated as a miss: it gets a RST after a barrier.

A dormant session is not ended, because the lost replica may have served its flow. A segment without the session's tag can come from a connection that has expired,
or from a live one whose host has lost its table. The old code dropped both, so the live one hung too. The owner now asks the host, as it did for a reply:

| The host's entry | Answer | The owner |
|---|---|---|
| Was idle for the whole timeout | Expired | Ends the session |
| Began in mid-stream, on an attachment that the agent had known for the whole timeout | Expired | Ends the session |
| Began in mid-stream earlier | Lost | Renews the session |

| Option | Why not |
|---|---|
| A RST for every segment without the tag, as the tester suggested | It resets a live connection after a partition and a host's reboot |
| Renew the session for every such segment | Expired connections would return above their tenant's cap |
| The host keeps each expired entry for the lease | Hours of entries, which the host cannot tell from those that need it |

## Cost

One query for each such segment. For one timeout after a move or an agent's restart, an expired connection whose entry is gone continues instead of getting a RST.
An agent of 0.7.0 gives neither answer, so its segments are dropped as before.

## Tests

`HeldSessionTest`.
