"""The creation of a node's BPF tables. See journal/bug-table-creation-blocks-a-cpu.md."""

import contextlib
import re
from pathlib import Path

from harness.known_issues import check_promise, known_issue

# At 2 s for each GiB, more takes longer than the 5 ms after which a router avoids a shard.
MAX_ARRAY_BYTE_COUNT = 2**30 * 5 // 2000
# Likewise for the 45 ms by which a shard's heartbeat may be late.
MAX_FIXTURE_ARRAY_BYTE_COUNT = 2**30 * 45 // 2000
BPF_MAP_TYPE_ARRAY = "2"


def list_array_sizes(pid):
    for path in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The node may have closed the descriptor.
            fields = dict(re.findall(r"(\w+):\t(\w+)", path.read_text()))
            if fields.get("map_type") == BPF_MAP_TYPE_ARRAY:
                yield int(fields["value_size"]) * int(fields["max_entries"])


def get_largest_array_sizes(cluster):
    return {node: max(list_array_sizes(cluster.describe_node(node)["pid"]))
            for node in ("shard-0", "router-0", "host-0")}


def test_fixture_creates_no_array_that_can_cause_a_takeover(start_cluster):
    byte_counts = get_largest_array_sizes(start_cluster(shards=2, routers=1, hosts=1, tenants=1))
    assert max(byte_counts.values()) <= MAX_FIXTURE_ARRAY_BYTE_COUNT, byte_counts


@known_issue("each table is one BPF array, which some kernels zero without preemption")
def test_node_creates_no_array_that_can_block_a_cpu(start_cluster):
    """Checks the cause. The stall depends on the kernel, and would disturb concurrent tests."""
    byte_counts = get_largest_array_sizes(start_cluster(shards=2, routers=1, hosts=1, tenants=1))
    check_promise(max(byte_counts.values()) <= MAX_ARRAY_BYTE_COUNT, byte_counts)
