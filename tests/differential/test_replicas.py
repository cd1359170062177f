"""Queries that a replica answers agree with PostgreSQL 15. TUSKER_REPLICA_SEEDS sets the number of seeds."""

import os
import re
import urllib.request

import psycopg
import pytest

from support.cluster import Cluster, wait_until

from .campaign import run_seed
from .outcome import ServerPair


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--compute-hosts", "2", "--gateways", "1") as cluster:
        yield cluster


@pytest.fixture
def replicated_url(cluster, monkeypatch):
    """Lets the replica load the catalog before each query, and requires that it answers some."""
    name = cluster.make_database_name()
    url = cluster.create_database(name, min_units=8, max_units=8)
    cluster.run("db", "resize", name, "--min-replicas=1")
    metrics_url = f"http://{cluster.get_nodes('gateway')[0]['metrics_address']}/metrics"
    original_compare = ServerPair.compare
    routed_queries = []

    def get_read_count():
        with urllib.request.urlopen(metrics_url, timeout=10) as response:
            return int(re.search(rb"^tusker_gateway_replica_reads_total (\d+)", response.read(), re.M)[1])

    def compare(servers, request):
        if not re.match(r"select|with", request.text, re.I):
            return original_compare(servers, request)
        count = get_read_count()
        count = wait_until(lambda: probe.execute("select 1") and (new := get_read_count()) > count and new,
                           60, "the replica answers")
        difference = original_compare(servers, request)
        if get_read_count() > count:
            routed_queries.append(request.text)
        return difference

    monkeypatch.setattr(ServerPair, "compare", compare)
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as probe:
        yield url
    cluster.drop_database(name)
    assert len(routed_queries) > 50


@pytest.mark.parametrize("seed", range(int(os.environ.get("TUSKER_REPLICA_SEEDS", 1))))
def test_random_statements_agree_on_a_replica(reference_url, replicated_url, seed):
    report = run_seed(reference_url, replicated_url, seed, 300)
    assert not report.differences, "\n".join(report.differences)
