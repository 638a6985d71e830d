# Replay on jittery paths

## Problem

With steal time and no fault, 7% to 30% of the packets were duplicated. A next hop is down after 5 ms, so each stall of its machine caused a replay of packets that were only waiting.
In the simulator, with every machine stalled for 20 ms in each 100 ms, 8,954 of 80,000 packets were replayed.

## Decision

A late echo that answers the oldest unanswered probe shows a stall: nothing was lost. From the second stall within a second, misses count only after the longest recent stall. The same scenario then
replays under 1% of the packets, and a path that has been quiet for a second has its 10 ms again (`JitteryMachinesTest`).

| Option | Reason against |
|---|---|
| The variance of the round trip, as in TCP | The sender's own stalls would raise the timeout of every next hop. A stall counts only while others answer |
| One stall is enough | A machine that stalls and then fails, as a dying one does, would be left late |
| No upper bound | An echo that is over 50 ms late already degrades the path, which moves its traffic for longer |

The price is that flows wait for each stall instead of moving to the buddy, and that a real failure of a jittery machine takes up to 50 ms longer to notice. Only the simulator has measured this.
