"""Edits the admin tokens in a cluster's operator.toml."""

import tomllib
from typing import Sequence

from harness.cluster import Cluster


def use_wrong_token(cluster: Cluster, shards: Sequence[str]) -> None:
    """Makes commands reach `shards` over TCP, with a token that they reject."""
    cluster.run("key", "generate-token", cluster.state_directory / "wrong.token")
    path = cluster.state_directory / "operator.toml"
    tables = path.read_text().split("[[nodes]]")
    for shard in shards:
        with open(cluster.describe_node(shard)["config_file"], "rb") as file:
            address = tomllib.load(file)["admin"]["listen"]
        tables = [table for table in tables if shard not in table]
        tables.append(f'\nid = "{shard}"\nadmin = "{address}"\ntoken_file = "wrong.token"\n')
    path.write_text("\n[[nodes]]".join(tables))
