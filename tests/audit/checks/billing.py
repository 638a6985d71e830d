"""The usage that a billing system has followed throughout, against later queries."""

from typing import Iterator

from audit.checks.violation import Violation
from audit.history import History
from audit.records import Bill


def check_usage_cursor(history: History) -> Iterator[Violation]:
    """The cursor returns each count once, and no fault changes a record that it has returned."""
    for bill in history.list_records(Bill):
        for message in bill.violations:
            yield Violation(bill.time, message)
