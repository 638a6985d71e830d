import pytest

from audit.records import Exit, Status
from audit.traffic import messages


def test_missing_process_fails(run):
    del run.records[0]
    assert run.list_failed_checks() == ["run_validity"]


def test_stalled_process_fails(run):
    run.records[0] = run.records[0]._replace(max_lag_s=1.5)
    assert run.list_failed_checks() == ["run_validity"]


def test_run_without_flows_fails(run):
    run.records = [record for record in run.records if isinstance(record, (Exit, Status))]
    assert run.list_failed_checks() == ["run_validity"]


def test_any_changed_byte_or_truncation_is_detected():
    message = messages.Message(messages.FlowDescription(7, "tcp_client_half_closed", 1.5),
                               messages.MessageType.REQUEST, 3)
    data = messages.encode_message(message, padding_size=20)
    assert messages.decode_message(data) == message
    for index, byte in enumerate(data):
        for corrupted in (data[:index], data[:index] + bytes([byte ^ 1]) + data[index + 1:]):
            with pytest.raises(messages.CorruptMessageError):
                messages.decode_message(corrupted)
