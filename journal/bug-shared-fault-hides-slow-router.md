# A fault of all routers hid a slow path to one

**Found by** the review of [path health](path-health.md), which listed it as open.

**Symptom.** While one slice had no healthy path from any router, a host kept using a router that it reached only with a delay of 200 ms.

**Cause.** Every router reported itself impaired, and a host ranked that the same as being impaired and behind a slow path.

**Fix.** Of two degraded routers, the one with both faults ranks lower.

**Second fix.** A router reported one flag for all its paths to slices, so a second fault among those stayed hidden. The six free bits of that byte now count the slices without a healthy path, and
0.5.0 ignores them. A router detours such slices to a peer with a lower count, which also helps hosts with one router. Hosts leave a router only if most of its routes are unhealthy, because
a rank by the exact count would send all of them to one router. A shared fault of 63 slices or more still hides the second.

**Not fixed.** Degraded routers are avoided however few remain. With three of four routers 60 ms away and too little capacity at the fourth, packets took over 100 ms in 0.46 s of 10 s. The fourth is then
degraded too, and the hosts spread again. I tried to ignore degradation while under half of the routers are healthy. That left 0.08 s, but such a rule also keeps hosts on routers that lose 30% when
the healthy one has the capacity, which a host cannot know. `SlowRouterTest.SlightlySlowRoutersAreUsedIfTheOthersLackCapacity` is expected to fail.

**Test.** `SlowRouterTest.SlowRouterIsAvoidedWhileAnotherSliceHasNoHealthyPath`.
