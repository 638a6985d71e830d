import pytest

from audit.flow_kinds import CLIENT, SERVER
from audit.records import Effect


def add_udp_stall(run, side, duration_s):
    flow = run.add_flow(9)
    for index in range(100):
        run.add_message(flow, side, 10 + index / 10, None if index / 10 <= duration_s else 0.001)


@pytest.mark.parametrize("side", [CLIENT, SERVER])
@pytest.mark.parametrize("duration_s, expected", [(2.8, []), (3.0, ["stalls"])])
def test_stall_after_a_crash_is_limited_to_3_s(run, side, duration_s, expected):
    run.add_action(10, 10.1, "crash", Effect.LOSS)
    add_udp_stall(run, side, duration_s)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("host, duration_s, expected", [
    (0, 6.5, []), (0, 7.5, ["stalls", "packet_loss"]), (1, 4, ["stalls", "packet_loss"])])
def test_outage_excuses_only_its_host_and_duration(run, host, duration_s, expected):
    run.add_action(10, 14, "host_outage", Effect.OUTAGE, host=host)
    add_udp_stall(run, SERVER, duration_s)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("effect, delay_s, expected", [
    (Effect.LOSS, 2.9, []), (Effect.LOSS, 3.1, ["stalls"]), (Effect.LOSS, None, ["stalls"]),
    (Effect.OUTAGE, 12.6, []), (Effect.OUTAGE, 25.4, ["stalls"])])
def test_tcp_backoff_is_excused_only_after_an_outage(run, effect, delay_s, expected):
    run.add_action(10, 17, "cut", effect)
    run.add_message(run.add_flow(0, "tcp_idle"), SERVER, 10, delay_s)
    assert run.list_failed_checks() == expected


def test_second_fault_doubles_the_backoff_only_of_flows_that_have_not_recovered(run):
    run.add_action(10, 17, "cut", Effect.OUTAGE)
    run.add_action(22.5, 22.5, "crash", Effect.LOSS)
    run.add_message(run.add_flow(0, "tcp_idle"), SERVER, 10, 25.4)
    assert run.list_failed_checks() == []
    recovered = run.add_flow(0, "tcp_busy")
    run.add_message(recovered, CLIENT, 18)
    run.add_message(recovered, CLIENT, 22.5, 3.1)
    assert run.list_failed_checks() == ["stalls"]


@pytest.mark.parametrize("effect, expected", [(Effect.LOSS, []), (Effect.REFUSAL, ["stalls"])])
def test_retried_handshake_excuses_a_longer_timeout_only_after_a_loss(run, effect, expected):
    run.add_action(10, 10, "crash", effect)
    flow = run.add_flow(10, "tcp_silent", is_admitted=False)
    run.add_event(flow, CLIENT, 11, "connected_after_retry")
    run.add_message(flow, CLIENT, 11, 5.2)
    assert run.list_failed_checks() == expected


def test_silence_after_a_lost_datagram_is_no_stall(run):
    run.add_action(1, 1, "crash", Effect.LOSS)
    flow = run.add_flow(0, "udp_idle")
    run.add_message(flow, SERVER, 1, None)
    run.add_message(flow, SERVER, 9)
    assert run.list_failed_checks() == []


@pytest.mark.parametrize("effect", [Effect.NONE, Effect.REFUSAL])
def test_one_lost_datagram_fails_unless_loss_is_permitted(run, effect):
    run.add_action(0, 2, "evacuate", effect)
    run.add_message(run.add_flow(0), SERVER, 1, None)
    assert run.list_failed_checks() == ["packet_loss"]


@pytest.mark.parametrize("error_time, expected", [(10.5, False), (11.5, True)])
def test_replies_may_be_lost_only_if_the_refusal_precedes_the_admission(run, error_time, expected):
    flow = run.add_flow(10, is_admitted=False)
    run.add_message(flow, CLIENT, 10.2, delay_s=0.8)
    run.add_event(flow, CLIENT, error_time, "EHOSTUNREACH")
    run.add_message(flow, SERVER, 12, delay_s=None)
    assert ("packet_loss" in run.list_failed_checks()) == expected


@pytest.mark.parametrize("side, start_time, epoch, expected", [
    (CLIENT, 9.95, 2, []), (CLIENT, 9.8, 2, ["packet_loss"]), (SERVER, 9.95, 2, ["packet_loss"]),
    (CLIENT, 9.95, 1, ["packet_loss"])])
def test_crash_of_the_owner_loses_only_the_earliest_datagrams(run, side, start_time, epoch,
                                                              expected):
    run.add_action(10, 10.1, "crash", Effect.REFUSAL)
    run.add_status(11, epoch=epoch)
    run.add_message(run.add_flow(start_time), side, 10, None)
    assert ("packet_loss" in run.list_failed_checks()) == bool(expected)


@pytest.mark.parametrize("target, fault_time", [("shard-2", 10), ("shard-0", 10.3)])
def test_crash_of_another_shard_or_a_later_one_excuses_no_datagram(run, target, fault_time):
    run.add_action(fault_time, fault_time + 0.1, "crash", Effect.REFUSAL, target)
    run.add_status(11, epoch=2)
    run.add_message(run.add_flow(9.95), CLIENT, 10, None)
    assert "packet_loss" in run.list_failed_checks()
