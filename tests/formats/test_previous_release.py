"""A sliced and an encrypted cluster of 0.2.1 open whole, and their archives restore."""

import datetime
import shutil
import subprocess

import psycopg
import pytest

from formats.make_archive import reserve_ports
from formats.make_release_archive import GUARD_PORT, KEY_PATH, LATER_SCRIPT, get_archive_path, read_script
from support.clients import run_psql
from support.cluster import Cluster

READS = """
    SELECT id, tenant, state, price, tax, details, md5(note) FROM tickets ORDER BY id;
    SELECT * FROM audit ORDER BY 1, 2; SELECT * FROM totals ORDER BY 1, 2;
    SET enable_seqscan = off; SELECT count(*) FROM tickets WHERE fold_name(tenant) = fold_name('Ténant1');
"""
WRITES = "UPDATE tickets SET state = 'sold', price = price + 1 WHERE id % 11 = 0;"


@pytest.mark.heavy
def test_clusters_and_archives_of_the_previous_release(postgresql, tmp_path_factory):
    # The clusters have the same ports, so they cannot be separate tests that run in parallel.
    key_flags = ["--data-key-file", shutil.copy(KEY_PATH, tmp_path_factory.mktemp("key"))]
    for variant, flags in ("sliced", []), ("encrypted", key_flags):
        verify_cluster(postgresql.create_database(), variant, flags, tmp_path_factory.mktemp(variant))


def verify_cluster(reference_url, variant, flags, directory):
    archive_path = get_archive_path(variant)
    earlier_output = run_psql(reference_url, read_script(variant) + READS)
    latest_output = run_psql(reference_url, LATER_SCRIPT + READS)
    with Cluster(*flags, ports=reserve_ports(GUARD_PORT), archive=archive_path) as cluster:
        url = cluster.run("db", "url", "tickets").stdout.strip()
        assert run_psql(url, READS) == latest_output
        with psycopg.connect(url, user="seller", password="seller") as connection:
            assert connection.execute("SELECT count(*) FROM tickets").fetchone() == (10,)
        with psycopg.connect(url) as connection:
            (moment,) = connection.execute("TABLE moments").fetchone()
        assert run_psql(url, WRITES + READS) == run_psql(reference_url, WRITES + READS)
        clone_url = cluster.run("db", "url", "clone").stdout.strip()
        assert run_psql(clone_url, "SELECT sum(id) FROM early", "-At") == "500500\n"
        for name in ("tickets", "clone"):
            cluster.run("db", "verify", name)

    subprocess.run(["tar", "-xof", archive_path, "-C", directory, "./archive"], check=True)
    with Cluster("--gateways=1", *flags, "--archive-dir", directory / "archive") as cluster:
        def restore(source, target, time):
            return cluster.run("db", "restore", source, "--to", target, "--at", time).stdout.strip()

        earlier_time = (moment + datetime.timedelta(milliseconds=500)).isoformat()
        assert run_psql(restore("tickets", "earlier", earlier_time), READS) == earlier_output
        assert run_psql(restore("tickets", "latest", "latest"), READS) == latest_output
        assert run_psql(restore("clone", "copy", "latest"), "SELECT sum(id) FROM early", "-At") == "500500\n"
