"""Fixtures. Each test has its own cluster, so tests can run in parallel under pytest-xdist."""

import contextlib
import resource

import pytest

from harness.cluster import BINARY, Cluster, add_small_tables
from harness.traffic import Traffic

CLUSTERS = pytest.StashKey[list]()
LOG_LINE_COUNT = 30


def pytest_configure():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Adds the cluster's status and the end of each node's log to the report of a failure."""
    report = (yield).get_result()
    if not report.failed:
        return
    for cluster in item.stash.get(CLUSTERS, []):
        status = cluster.run("status", "--slices", check=False)
        report.sections.append((f"status of {cluster.state_directory}",
                                status.stdout + status.stderr))
        for path in sorted(cluster.state_directory.glob("logs/*.log")):
            lines = path.read_text(errors="replace").splitlines()
            report.sections.append((path.name, "\n".join(lines[-LOG_LINE_COUNT:])))


@pytest.fixture
def cleanup():
    """An ExitStack that unwinds after the test."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(request, tmp_path, cleanup):
    """A function from `binary` and the parameters of Cluster.start() to a healthy cluster."""
    clusters = request.node.stash.setdefault(CLUSTERS, [])

    def start(binary=BINARY, settings=None, **options):
        cluster = Cluster(tmp_path / f"cluster-{len(clusters)}", binary)
        clusters.append(cluster)
        cleanup.callback(cluster.stop)
        cluster.start(add_small_tables(settings or {}, options.get("fabric", "router")), **options)
        return cluster

    return start


@pytest.fixture
def start_traffic(cleanup):
    """A function that takes a cluster and returns its Traffic."""
    def start(cluster):
        traffic = Traffic(cluster)
        cleanup.callback(traffic.stop)
        return traffic

    return start


@pytest.fixture
def cluster(start_cluster):
    """The default cluster: 4 shards, 2 routers, 2 hosts and 2 tenants."""
    return start_cluster()


@pytest.fixture
def traffic(cluster, start_traffic):
    return start_traffic(cluster)
