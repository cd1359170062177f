"""The packaged dashboards, against a Prometheus that scrapes a cluster."""
import json

import psycopg
import pytest
from prometheus_support import run_prometheus

from support.cluster import REPOSITORY, wait_until


def test_every_panel_has_data(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    cluster.create_database("idle")
    url = cluster.run("db", "create", "shop", "--min-replicas", 1, "--storage-quota-mib", 1024).stdout.strip()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE seat (id int PRIMARY KEY)")
        connection.execute("INSERT INTO seat SELECT generate_series(1, 10000)")
        connection.execute("SELECT pg_sleep(0.3)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO seat VALUES (1)")
    targets = [node["metrics_address"] for node in cluster.get_nodes() if node.get("metrics_address")]
    paths = [REPOSITORY / f"packaging/dashboards/{name}.json" for name in ("fleet", "sale")]
    panels = [panel for path in paths for panel in json.loads(path.read_text())["panels"]]
    expressions = [target["expr"].replace("$database", "shop").replace("$__rate_interval", "1m")
                   for panel in panels for target in panel["targets"]]
    with run_prometheus(targets, tmp_path) as query_series:
        wait_until(lambda: len(query_series("up == 1")) == len(targets), timeout_seconds=60)
        for expression in expressions:
            wait_until(lambda: query_series(expression), description=expression)

        def query_number(expression):
            [series] = query_series(expression)
            return series["value"]

        assert query_number('tusker_compute_errors_total{class="23"}') == 1
        assert query_number('tusker_compute_statement_seconds_count{database="shop"}') == 4
        assert query_number('tusker_compute_statement_seconds_bucket{database="shop",le="0.256"}') <= 3
        assert query_number('tusker_compute_statement_seconds_sum{database="shop"}') >= 0.3
        assert query_number('tusker_compute_commit_seconds_count{database="shop"}') == 2
        assert query_number('count({database="idle",__name__=~"tusker_compute_.*"})') <= 20
