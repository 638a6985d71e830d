"""The reference pages list exactly the keys, metrics, drop reasons and options that exist."""

import fnmatch
import re

import pytest

from harness.cluster import BINARY, REPOSITORY, run_command

PAGES = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *REPOSITORY.glob("docs/*.md")]


def read_files(pattern):
    return "\n".join(path.read_text() for path in REPOSITORY.glob(pattern))


def list_table_entries(text):
    """Returns the code spans in the first column of every table."""
    return set(re.findall(r"`(.+?)`", " ".join(re.findall(r"^\| (.*?) \|", text, re.MULTILINE))))


def list_commands(*command):
    """Yields each command without subcommands, and its help text."""
    text = run_command(BINARY, *command, "--help").stdout
    names = re.findall(r"^  ([a-z-]+)", text.partition("Subcommands:")[2], re.MULTILINE)
    for name in names:
        yield from list_commands(*command, name)
    if not names:
        yield " ".join(command), text


def list_anchors(path):
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)}


def test_configuration_keys_match_the_reference():
    source = read_files("src/config/*_config.cc") + read_files("src/config/*_settings.cc")
    keys = set(re.findall(r'reader\.Read(?:Array)?\((?:reader\.Require\()?"(.+?)"', source))
    keys |= set(re.findall(r'read_path\("(.+?)"', source))
    keys |= {f"[[{name}]]" for name in re.findall(r'ListTables\(.*?"(\w+)"', source)}
    keys |= {prefix + name for prefix in re.findall(r'ReadDeviceLocation\(reader, "(.*)"', source)
             for name in ("device", "network_namespace")}
    assert list_table_entries(read_files("docs/configuration.md")) == keys


def test_example_workload_is_valid_and_has_every_key_and_action():
    example = REPOSITORY / "deploy/examples/workload.toml"
    run_command(BINARY, "load", example, "--check")
    source = read_files("load/workload/workload_file.cc") + read_files("load/workload/*_reader.cc")
    keys = set(re.findall(r'(?:\.Read\w+|Require|GetTable|ListTables)\("(\w+)"', source))
    actions = re.findall(r'"(\w+)"', read_files("load/workload/workload.h").split("kActionNames")[1]
                         .partition(";")[0])
    text = re.sub("#.*", "", example.read_text())
    assert keys and keys - set(re.findall(r"(\w+)(?: =|[].])", text)) == set()
    assert set(re.findall(r'action = "(\w+)"', text)) == set(actions)


def test_metrics_match_the_reference():
    metrics = re.findall(r'\{"\w+", "(\w+)",', read_files("src/metrics/exposition.cc"))
    assert list_table_entries(read_files("docs/monitoring.md")) == set(metrics)


def test_alerts_match_the_troubleshooting_guide():
    alerts = re.findall(r"alert: (\w+)", read_files("deploy/monitoring/alerts.yml"))
    entries = list_table_entries(read_files("docs/troubleshooting.md"))
    assert {entry for entry in entries if entry.startswith("Shardnat")} == set(alerts)


def test_drop_and_refusal_reasons_match_the_reference(cluster):
    status = cluster.get_status()
    reasons = {name for kind in ("shards", "routers", "hosts") for name in status[kind][0]["drops"]}
    # Only a router with an uplink device reports this.
    reasons |= {"device_queue_full"}
    assert list_table_entries(read_files("docs/drop-reasons.md")) == reasons
    refusal_table = read_files("docs/tenants.md").partition("| Reason |")[2]
    assert list_table_entries(refusal_table) == set(status["shards"][0]["refused"])


def test_every_command_and_option_is_documented():
    manual, reference = read_files("docs/*.md"), read_files("docs/cli.md")
    options = set()
    for command, text in list_commands():
        assert "`" + re.sub(r"^\w+ (run|check|reload)$", r"KIND \1", command) in reference
        options |= set(re.findall(r"--[a-z][a-z-]*", text))
    assert options - set(re.findall(r"--[a-z][a-z-]*", manual)) == set()
    assert set(re.findall(r"--[a-z][a-z-]*", reference)) - options <= {"--json", "--state-dir"}


@pytest.mark.parametrize("command", ["tenant set 7", "session whois 198.18.0.1:2000 --at noon"])
def test_usage_error_has_the_documented_exit_code(command, tmp_path):
    result = run_command(BINARY, "--state-dir", tmp_path, *command.split(), check=False)
    assert result.returncode == 2


def test_relative_links_resolve():
    broken_links = []
    for page in PAGES:
        for link in re.findall(r"\]\((?!https?:)(.+?)\)", page.read_text()):
            name, _, anchor = link.partition("#")
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.name}: {link}")
    assert not broken_links, "\n".join(broken_links)


@pytest.mark.parametrize("pattern", ["README.md", "docs/*.md"])
def test_pages_name_existing_tests(pattern):
    """A name is SuiteTest, SuiteTest.Case, test_case or test_file.py, and may have wildcards."""
    cpp_sources = "".join(read_files(f"{name}/**/*_test.cc") for name in ("src", "sim", "load"))
    cases = re.findall(r"^TEST(?:_F|_P)?\(\s*(\w+),\s*(\w+)\)", cpp_sources, re.MULTILINE)
    tests = {suite for suite, _ in cases} | {f"{suite}.{case}" for suite, case in cases}
    tests |= set(re.findall(r"^def (test_\w+)", read_files("tests/**/test_*.py"), re.MULTILINE))
    tests |= {path.stem for path in REPOSITORY.glob("tests/**/test_*.py")}
    names = re.findall(r"(?:`|::)(\w+Test\b(?:\.[\w*]+)?|test_[\w*]+)", read_files(pattern))
    unknown_names = [name for name in names if not fnmatch.filter(tests, name)]
    assert not unknown_names, "\n".join(unknown_names)
