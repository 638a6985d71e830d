"""Each edit of mutations.toml applies to the source. scripts/check-mutations also builds them."""

import tomllib
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
MUTATIONS = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())


@pytest.mark.parametrize("name", MUTATIONS)
def test_each_edit_matches_exactly_once(name):
    for edit in MUTATIONS[name]["edits"]:
        assert (REPOSITORY / edit["file"]).read_text().count(edit["old"]) == 1, edit
