"""The tenants of the default cluster, and flows that their limits may refuse."""

from typing import Any

from harness.cluster import Cluster, Json
from harness.flow import Flow
from harness.traffic import Traffic
from harness.waiting import wait_until

TENANT_1_VMS = ("vm-1-0", "vm-1-1")
TENANT_2_VMS = ("vm-2-0", "vm-2-1")


def open_admitted_flows(traffic: Traffic, count: int, **options: Any) -> list[Flow]:
    """Opens TCP flows of tenant 1, and returns those that were not refused with an ICMP error."""
    flows = traffic.open_flows(count, protocols=["tcp"], vms=TENANT_1_VMS, wait=False, **options)
    wait_until(lambda: all(flow.is_established() or flow.error for flow in flows),
               "each flow is established or refused", timeout_s=10)
    traffic.close_flows([flow for flow in flows if not flow.is_established()])
    return [flow for flow in flows if flow.is_established()]


def show_tenant(cluster: Cluster, tenant: int = 1) -> Json:
    report: Json = cluster.run_json("tenant", "show", tenant)
    return report
