# A fault of all routers hid a slow path to one

**Found by** the review of [path health](path-health.md), which listed it as open.

**Symptom.** While one slice had no healthy path from any router, a host kept using a router that it reached only with a delay of 200 ms.

**Cause.** Every router reported itself impaired, and a host ranked that the same as being impaired and behind a slow path.

**Fix.** Of two degraded routers, the one with both faults ranks lower.

**Not fixed.** A router still reports one flag for all its paths to slices, so a second fault among those stays hidden from hosts. A count would change the
echo's format. Degraded routers are still avoided however few remain: a host cannot know the capacity of the others before they degrade too.

**Test.** `SlowRouterTest.SlowRouterIsAvoidedWhileAnotherSliceHasNoHealthyPath`.
