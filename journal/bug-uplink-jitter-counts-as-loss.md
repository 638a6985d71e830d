# Jitter on the uplinks sent all replies to one router

**Found by** the runs with 8 shards on separate machines that [measured the margin](margin.md).

**How it showed.** With no fault, one router of six at times forwarded all inbound packets. At 2.5 times the peak its machine sent 1,091 Mbit/s instead of 410, saturated, and 45,000 packets were lost. No log named a cause.

**Cause.** A router pings its gateway every 20 ms, and took each interval without an answer for a lost ping. The overlay gave pings a round trip of 10 to 25 ms, so one interval had no answer and another had two.
Such a router exported its routes as the last resort for a hold-down, and the last router that had been lucky got all replies. Two more things lost pings that the network had delivered:

- After an unanswered interval, the next request replaced the socket, with any late reply in it.
- A reply counted only for 60 ms, whatever `failover.link_health_period` said.

**Fix.** The router counts answers, and a surplus of up to ten cancels empty intervals. The socket is replaced right after it was found empty. The timeout follows the health period, like that of every other path.

| `smoke.toml` with 4 routers, rehearsed with a `flush_interval` of 15 ms, one run each | The busiest router's share of the packets |
|---|---|
| Before | 62% at times |
| Before, with `uplink.probe_address = "127.0.0.1"`, which confirmed the cause | Under 30% |
| A second answer cancels a loss in the same sample | 63% at times |
| A surplus is kept between samples | 61% at times |
| The socket is replaced while it is empty | At most 32%, and 34% with 12 or 20 ms |

I twice took the counting for the whole cause. The socket's window is probably long because a packet socket for the reflections is closed and opened in it.
My first replacement stayed unconnected until the next request, and so took reflections for replies. Two tests of `test_uplink_probes.py` caught that.

**Cost.** Duplicated replies can hide up to ten later losses. An uplink with a round trip well under 20 ms never had the fault.

**What remains.** Upstream still prefers the routers with healthy uplinks however few they are.

**Test.** `RouterTest.UplinkIsDegradedByLossAndNotByJitter`. The socket and the timeout have only the rehearsals above.
