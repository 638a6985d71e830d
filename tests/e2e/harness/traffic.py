"""Kernel TCP and UDP flows from VMs to `internet`, and the checks of the promises on them."""

import collections
import itertools
import time
from typing import Optional, Sequence

from harness.cluster import Json
from harness.flow import Flow
from harness.flow_driver import FlowDriver, Network
from harness.waiting import wait_until

PROMISED_MAX_GAP_S = 3.0
_DELIVERY_TIMEOUT_S = 10.0
# Longer than TCP's minimum retransmission timeout, so that no later segment reveals a loss.
_REQUEST_INTERVAL_S = 0.4


def find_slice(status: Json, flow: Flow) -> Json:
    """Returns the entry in `status` of the slice that translates `flow`."""
    slices: list[Json] = status["slices"]
    return next(entry for entry in slices if flow.is_in_prefix(entry["prefix"]))


def select_flows(status: Json, flows: Sequence[Flow], **fields: str) -> list[Flow]:
    """Returns the flows whose slice has the values of `fields`, such as owner="shard-0"."""
    return [flow for flow in flows if fields.items() <= find_slice(status, flow).items()]


def _assert_none(flows: Sequence[Flow], problem: str) -> None:
    assert not flows, f"{len(flows)} flows {problem}:\n" + "\n".join(map(str, flows[:5]))


class Traffic:
    """Use one per cluster. A `flows` parameter defaults to all flows that were not closed."""

    def __init__(self, network: Network) -> None:
        self.flows: list[Flow] = []
        self._vms = network.get_vm_names()
        self._driver = FlowDriver(network)

    def stop(self) -> None:
        self._driver.stop()

    def open_flows(self, count: int, interval_s: Optional[float] = None,
                   protocols: Sequence[str] = ("tcp", "udp"), vms: Sequence[str] = (),
                   server_address: Optional[str] = None, wait: bool = True) -> list[Flow]:
        """Opens flows, spread over `protocols`, `vms` (default: all) and servers (default: 250).

        Both endpoints send one message every `interval_s`. Without it the flows stay idle after the
        VM's first message. With `wait`, returns once each server has that message.
        """
        choices = itertools.cycle(itertools.product(protocols, vms or self._vms))
        flows = []
        for protocol, vm in itertools.islice(choices, count):
            with self._driver.lock:
                flows.append(self._driver.open_flow(vm, protocol, interval_s, server_address))
        self.flows = self.flows + flows
        if wait:
            self.wait_until_established(flows)
        return flows

    def open_request_flows(self, count: int) -> list[Flow]:
        """Opens TCP flows on which each loss costs a timeout. Their messages are evenly spaced."""
        flows = []
        for index in range(count):
            flows += self.open_flows(1, _REQUEST_INTERVAL_S, protocols=["tcp"],
                                     vms=[self._vms[index % len(self._vms)]], wait=False)
            time.sleep(_REQUEST_INTERVAL_S / count)
        self.wait_until_established(flows)
        return flows

    def wait_until_established(self, flows: Sequence[Flow],
                               timeout_s: float = _DELIVERY_TIMEOUT_S) -> None:
        try:
            wait_until(lambda: all(flow.is_established() or flow.error for flow in flows),
                       "all flows are established", timeout_s)
        finally:
            _assert_none([flow for flow in flows if not flow.is_established()], "did not connect")

    def close_flows(self, flows: Sequence[Flow]) -> None:
        """Closes the VM's sockets; a TCP server then closes its own."""
        with self._driver.lock:
            for flow in flows:
                self._driver.close_flow(flow)
        closed = set(flows)
        self.flows = [flow for flow in self.flows if flow not in closed]

    def audit_flows(self, flows: Optional[Sequence[Flow]] = None,
                    max_gap_s: float = PROMISED_MAX_GAP_S, allow_loss: bool = True) -> None:
        """Sends one message on each flow in each direction, server first, and checks the record.

        The cluster must have recovered from its faults, because a UDP message is not repeated.
        Fails on a reset, an ICMP error, a changed or shared public endpoint, a misdelivered or
        corrupt message, or a longer gap; without `allow_loss`, also on one lost UDP message.
        """
        flows = self.flows if flows is None else flows
        assert flows, "there is no flow to audit"
        self.wait_until_established(flows)
        for from_server in (True, False):
            self._deliver_messages(flows, from_server, allow_loss)
        use_counts = collections.Counter(flow.public_endpoint for flow in flows)
        _assert_none([flow for flow in flows if use_counts[flow.public_endpoint] > 1],
                     "share a public endpoint")
        _assert_none([flow for flow in flows if flow.get_max_gap_s() > max_gap_s],
                     f"had gaps over {max_gap_s} s, up to {self.get_max_gap_s(flows):.3f} s")

    def get_max_gap_s(self, flows: Optional[Sequence[Flow]] = None) -> float:
        return max(flow.get_max_gap_s() for flow in (self.flows if flows is None else flows))

    def reset_statistics(self) -> None:
        """Forgets the gaps, losses and duplicates so far, but not the errors."""
        with self._driver.lock:
            for flow in self.flows:
                flow.outbound.reset_statistics()
                flow.inbound.reset_statistics()

    def _deliver_messages(self, flows: Sequence[Flow], from_server: bool, allow_loss: bool) -> None:
        directions = {flow: flow.inbound if from_server else flow.outbound for flow in flows}
        sent_counts = {}
        for flow in flows:
            with self._driver.lock:
                self._driver.send_message(flow, from_server)
                sent_counts[flow] = directions[flow].sent_count

        def is_delivered(flow: Flow) -> bool:
            with self._driver.lock:
                if allow_loss:
                    return directions[flow].get_next_expected() >= sent_counts[flow]
                return all(number >= sent_counts[flow] for number in directions[flow].missing)

        try:
            wait_until(lambda: all(flow.error or is_delivered(flow) for flow in flows),
                       "all messages have arrived", _DELIVERY_TIMEOUT_S)
        finally:
            assert not self._driver.errors, self._driver.errors[:5]
            _assert_none([flow for flow in flows if flow.error], "are broken")
            _assert_none([flow for flow in flows if not is_delivered(flow)],
                         f"lost messages from the {'server' if from_server else 'VM'}")
