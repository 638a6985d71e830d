# Settings that had no effect, or an unexpected one

**Found by** a model reviewer of the configuration.

`failover.host_heartbeat_interval` and `failover.host_heartbeat_misses` timed the hosts' links, which 0.5.0 removed. They were still
validated and documented. They are now unknown keys.

With routers, `bgp.tunnel_port` and `bgp.kernel_table` were ignored, and `bgp.route_propagation` changed how long a former replica relays.
They are now refused without `bgp.tunnel_prefix`.

**Test.** `NodeConfigTest.RefusesSettingsThatWouldHaveNoEffect`.
