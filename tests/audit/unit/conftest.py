import pytest

from audit.unit.builder import RecordBuilder


@pytest.fixture
def run():
    return RecordBuilder()
