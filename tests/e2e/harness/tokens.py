"""Edits the admin addresses and tokens in a cluster's operator.toml."""

import tomllib
from typing import Sequence

from harness.cluster import Cluster


def use_tcp_addresses(cluster: Cluster, shards: Sequence[str], node_keys: str = "") -> None:
    """Makes commands reach `shards` over TCP, and adds `node_keys` to their entries."""
    path = cluster.state_directory / "operator.toml"
    tables = path.read_text().split("[[nodes]]")
    for shard in shards:
        with open(cluster.describe_node(shard)["config_file"], "rb") as file:
            address = tomllib.load(file)["admin"]["listen"]
        tables = [table for table in tables if shard not in table]
        tables.append(f'\nid = "{shard}"\nadmin = "{address}"\n{node_keys}\n')
    path.write_text("\n[[nodes]]".join(tables))


def use_wrong_token(cluster: Cluster, shards: Sequence[str]) -> None:
    """Makes commands reach `shards` over TCP, with a token that they reject."""
    cluster.run("key", "generate-token", cluster.state_directory / "wrong.token")
    use_tcp_addresses(cluster, shards, 'token_file = "wrong.token"')
