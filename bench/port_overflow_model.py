"""Compares ways to give a flow a port outside its home slice, by counting ports.

It models only the allocation: the fair-share rule, bucket hashing and uneven traffic.
"""

import itertools
import random
from collections import Counter
from typing import Callable, Iterator

SLICE_COUNT = 16
PORT_COUNT = 64_512
BUCKET_COUNT = 4_096  # 256 for each slice, as in a cluster of 64 shards.
ALPHA = 8
MAX_HOLDER_COUNT = 8
TENANT_COUNT = 200
ORDINARY_FLOWS_PER_S = 6_000
DURATION_S = 25

Pair = tuple[int, int, int]  # Tenant, VM and server.


class Cluster:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.seed = seed
        self.homes = [bucket % SLICE_COUNT for bucket in range(BUCKET_COUNT)]
        self.holders: list[set[int]] = [set() for _ in range(BUCKET_COUNT)]
        self.free_counts = [PORT_COUNT] * SLICE_COUNT
        self.held_counts: list[Counter[int]] = [Counter() for _ in range(SLICE_COUNT)]
        self.bucket_demands: Counter[int] = Counter()
        self.map_version_count = 0
        self.remote_count = 0

    def get_bucket(self, pair: Pair) -> int:
        return hash((self.seed, *pair)) // 7 % BUCKET_COUNT

    def has_port(self, index: int, tenant: int) -> bool:
        return self.held_counts[index][tenant] < ALPHA * self.free_counts[index]

    def add_flows(self, index: int, tenant: int, count: int) -> None:
        self.held_counts[index][tenant] += count
        self.free_counts[index] -= count

    def move_buckets(self) -> None:
        """Writes one map version that moves the busy buckets of the slices that are nearly full."""
        expected_free_counts = list(self.free_counts)
        has_moved = False
        for bucket, demand in self.bucket_demands.most_common():
            home = self.homes[bucket]
            expected_free_counts[home] -= demand
            best = max(range(SLICE_COUNT), key=expected_free_counts.__getitem__)
            holders = self.holders[bucket] - {best} | {home}
            if (expected_free_counts[home] < PORT_COUNT / 8 and len(holders) <= MAX_HOLDER_COUNT
                    and expected_free_counts[best] - demand > expected_free_counts[home]):
                expected_free_counts[home] += demand
                expected_free_counts[best] -= demand
                self.homes[bucket], self.holders[bucket], has_moved = best, holders, True
        self.map_version_count += has_moved
        self.bucket_demands.clear()


def choose_none(cluster: Cluster, bucket: int, tenant: int) -> list[int]:
    return []


def choose_second(cluster: Cluster, bucket: int, tenant: int) -> list[int]:
    offset = 1 + bucket // SLICE_COUNT % (SLICE_COUNT - 1)
    return [(cluster.homes[bucket] + offset) % SLICE_COUNT]


def choose_any(cluster: Cluster, bucket: int, tenant: int) -> list[int]:
    return sorted(range(SLICE_COUNT), key=lambda index: -cluster.free_counts[index])


def draw_ordinary_pairs(generator: random.Random) -> Iterator[Pair]:
    def draw_zipf(count: int, exponent: float) -> Iterator[int]:
        weights = list(itertools.accumulate((rank + 1) ** -exponent for rank in range(count)))
        while True:
            yield from generator.choices(range(count), cum_weights=weights, k=10_000)
    return zip(draw_zipf(TENANT_COUNT, 1.0), draw_zipf(10, 0.7), draw_zipf(2000, 1.0))


def run_case(design: str, flood: str, seed: int) -> str:
    choose: Callable[[Cluster, int, int], list[int]] = {
        "second choice": choose_second, "any slice": choose_any}.get(design, choose_none)
    cluster = Cluster(seed)
    ordinary_pairs = draw_ordinary_pairs(cluster.random)

    def open_flow(pair: Pair) -> int | None:
        bucket = cluster.get_bucket(pair)
        cluster.bucket_demands[bucket] += 1
        index = cluster.homes[bucket]
        if not cluster.has_port(index, pair[0]):
            candidates = choose(cluster, bucket, pair[0])
            index = next((other for other in candidates if cluster.has_port(other, pair[0])), -1)
            if index < 0:
                return None
            cluster.remote_count += 1
        cluster.add_flows(index, pair[0], 1)
        return index

    used_fraction = 0.5 if flood == "1 VM" else 0.76
    flows = [(index, pair[0])
             for pair in itertools.islice(ordinary_pairs,
                                          int(used_fraction * SLICE_COUNT * PORT_COUNT))
             if (index := open_flow(pair)) is not None]
    cluster.bucket_demands.clear()
    cluster.remote_count = 0
    shared_home_pairs = [
        next(pair for server in itertools.count()
             if cluster.homes[cluster.get_bucket(pair := (1000 + tenant, 0, server))] == 0)
        for tenant in range(5)]
    flood_per_ordinary = 1 if flood == "5 tenants" else 2
    failures: Counter[str] = Counter()
    for second in range(DURATION_S):
        for _ in range(ORDINARY_FLOWS_PER_S):
            position = cluster.random.randrange(len(flows))
            pair = next(ordinary_pairs)
            if (index := open_flow(pair)) is None:
                failures["others"] += 1
            else:
                cluster.add_flows(*flows[position], -1)
                flows[position] = (index, pair[0])
            for _ in range(flood_per_ordinary):
                flood_pair = {"40 VMs": (1000, cluster.random.randrange(40), 0),
                              "1 VM": (1000, 0, 0),
                              "5 tenants": shared_home_pairs[second // 5]}[flood]
                failures["flood"] += open_flow(flood_pair) is None
        if design == "moving buckets":
            cluster.move_buckets()
    return (f"{flood:10} {design:15} seed {seed}: refused {failures['others']:6} others, "
            f"{failures['flood']:6} flood; {sum(cluster.free_counts):6} ports free; "
            f"{cluster.remote_count:6} outside their home; {cluster.map_version_count:2} maps, "
            f"{sum(map(bool, cluster.holders)):4} buckets with holders, "
            f"at most {max(map(len, cluster.holders))}")


if __name__ == "__main__":
    for case in itertools.product(["40 VMs", "1 VM", "5 tenants"],
                                  ["home only", "second choice", "moving buckets", "any slice"],
                                  [1, 2, 3]):
        print(run_case(case[1], case[0], case[2]), flush=True)
