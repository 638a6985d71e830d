"""Metrics, alert rules and the Grafana queries, with a real Prometheus."""

import json
import urllib.parse
import urllib.request

from harness.cluster import REPOSITORY, SERVER_ADDRESS, run_command
from harness.waiting import wait_until

MONITORING_DIRECTORY = REPOSITORY / "deploy/monitoring"
PROMETHEUS_PORT = 9090


def start_prometheus(cluster, directory):
    """Returns a function that evaluates a query, once every node has been scraped."""
    nodes = cluster.run_json("cluster", "list")["nodes"]
    targets = [node["admin_url"].removeprefix("http://") for node in nodes if "admin_url" in node]
    config_path = directory / "prometheus.yml"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
        "scrape_configs": [{
            "job_name": "shardnat",
            "authorization": {"credentials_file": cluster.description["monitoring_token_file"]},
            "static_configs": [{"targets": targets}]}]}))
    cluster.spawn_in("operator", "prometheus", f"--config.file={config_path}", "--log.level=warn",
                     f"--storage.tsdb.path={directory / 'tsdb'}",
                     f"--web.listen-address=127.0.0.1:{PROMETHEUS_PORT}")
    url = f"http://127.0.0.1:{PROMETHEUS_PORT}"
    cluster.run_in("operator", "curl", "--fail", "--noproxy", "*", "--retry", 30, "--retry-delay",
                   1, "--retry-connrefused", f"{url}/-/ready")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def run_query(expression):
        parameters = urllib.parse.urlencode({"query": expression})
        with cluster.enter_namespace("operator"):
            with opener.open(f"{url}/api/v1/query?{parameters}") as response:
                return json.load(response)["data"]["result"]

    wait_until(lambda: len(run_query("shardnat_ready == 1")) == len(targets),
               "Prometheus has scraped every node")
    return run_query


def test_alert_rules_pass_their_unit_tests():
    result = run_command("promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")
    assert "SUCCESS" in result.stdout


def test_port_alert_fires_before_first_refusal(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(addresses_per_shard=1,
                            settings={"ports.first": 2000, "ports.last": 2199})
    traffic = start_traffic(cluster)
    run_query = start_prometheus(cluster, tmp_path)

    def open_flows(count, wait=True):
        traffic.open_flows(count, protocols=["udp"], vms=["vm-1-0"], server_address=SERVER_ADDRESS,
                           wait=wait)

    def list_firing_alerts():
        rows = run_query('ALERTS{alertstate="firing"}')
        return {row["metric"]["alertname"] for row in rows}

    open_flows(150)
    wait_until(lambda: run_query("sum(shardnat_slice_sessions offset 2s) == 150"),
               "the rules have been evaluated on 150 sessions")
    assert list_firing_alerts() == set()

    open_flows(15)
    assert wait_until(list_firing_alerts, "an alert fires") == {"ShardnatPortsNearlyExhausted"}
    assert not any(any(shard["refused"].values()) for shard in cluster.get_status()["shards"])

    open_flows(635, wait=False)  # More than the share of all four slices.
    wait_until(lambda: "ShardnatFlowsRefused" in list_firing_alerts(), "the refusal alert fires")


def test_metrics_are_valid_and_feed_every_grafana_panel(cluster, tmp_path):
    for name in ("shard-0", "router-0", "host-0"):
        # The absolute path can exceed the 107 bytes that curl accepts.
        directory, socket_name = cluster.describe_node(name)["admin_socket"].rsplit("/", 1)
        text = run_command("curl", "--fail", "--unix-socket", socket_name,
                           "http://localhost/metrics", cwd=directory).stdout
        assert f'shardnat_ready{{node="{name}"}} 1' in text
        run_command("promtool", "check", "metrics", input=text)

    run_query = start_prometheus(cluster, tmp_path)
    assert len(run_query('shardnat_events_total{event="flow_log_records_lost"} == 0')) == 4
    assert len(run_query("shardnat_xdp_enabled == 1")) == 6
    assert len(run_query("shardnat_shard_uplink_up == 1")) == 4
    dashboard = json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())
    for panel in dashboard["panels"]:
        expression = panel["targets"][0]["expr"].replace("$__rate_interval", "1m")
        wait_until(lambda: run_query(expression), f"panel {panel['title']!r} has data")
