"""Expected failures that accept only the violation that their known issue causes."""

import pytest


class PromiseViolation(AssertionError):
    """The gateway broke the promise that the test examines."""


def check_promise(condition: object, message: object) -> None:
    """Like `assert`, but its failure is the only one that `known_issue` expects."""
    if not condition:
        raise PromiseViolation(message)


def known_issue(reason: str, strict: bool = True) -> pytest.MarkDecorator:
    """Marks a test that fails in `check_promise`. Only a race may have `strict` false."""
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=strict)
