# One tenant's churn starved another of ports towards one server

A model tester of the system's limits ran three addresses. One tenant made 12,000 short connections a second to one server, a second 100 to that server,
and a third 800 to 200 other servers. From 48 s to 75 s nearly all connects of the second tenant failed, while 150,000 ports were free.

**Cause.** The reserve for a busy server was the unrestricted ports, and only taking one of those had a threshold. Ordinary flows took them first, although any
restricted port would have served them. After their quarantine those ports were restricted, so the large tenant took them with no threshold. The earlier test had no third tenant.

**Fix.** The threshold counts what the flow could use: the address's unrestricted ports, and its restricted ones that have not served the flow's server. The bitmaps of the
exact search give that count. A server gets its bitmaps when samples first fail for it, which is certain to happen well before its last ports are gone, so other servers' flows pay nothing.
While a server has used more ports of an address than remain unrestricted, all flows try a restricted port first.

**Rejected,** by reasoning and not by runs:

| Option | Why not |
|---|---|
| Only let ordinary flows prefer restricted ports | The small tenant's own flows still drain the reserve, and a port that is in steady use never becomes unrestricted again |
| Count only the tenant's bound and quarantined ports | Bursts 26 s apart would each take 8/9 of what is left |
| A counter for each server | It includes ports that are bound again, so it would refuse small tenants while ports are eligible |
| Estimate the eligible ports from samples | It refuses at random, and needs several cache misses for every flow |

**Result.** With two alternating servers for 170 s, the small tenant had no refusal in 17,100 connects. The tester's run had 3,365.

**Cost.** A refusal counts the bits of each address. `ChurnToOneServerLeavesPortsForAnotherTenantOfThatServer`, which is mostly refusals, took 10.0 s instead of 8.9 s, in one run on a busy machine.
A tenant that holds many ports towards other servers is now refused towards a saturated server before a smaller tenant is.

Test: `ChurnBesideOrdinaryTrafficTest`. Without the fix, its six cases refuse 214 to 1,381 flows of the small tenant.
