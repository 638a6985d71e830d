"""The links between the package's documents work."""

import re

from harness.cluster import REPOSITORY, run_command


def list_anchors(page):
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)}


def test_every_relative_link_has_an_installed_target(tmp_path):
    package, = REPOSITORY.glob("build/package/shardnat_*.deb")
    run_command("dpkg-deb", "--extract", package, tmp_path)
    links = [(page, path, anchor) for page in (tmp_path / "usr/share/doc").rglob("*.md")
             for path, anchor in re.findall(r"\]\(([^():#\s]*)(?:#([\w-]+))?\)", page.read_text())]
    assert links

    def has_target(page, path, anchor):
        target = page.parent / path if path else page
        return target.exists() and (not anchor or anchor in list_anchors(target))

    assert [link for link in links if not has_target(*link)] == []
