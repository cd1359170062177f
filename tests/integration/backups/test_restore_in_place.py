"""db restore --in-place."""

import contextlib
import signal
import subprocess

import psycopg
import pytest
from control_plane_support import (
    create_with_row,
    find_leader,
    list_databases,
    query_value,
    signal_all,
    start_nodes,
)
from test_archive import IDS_SQL, get_time, read_restored

from support.clients import run_psql
from support.cluster import wait_until

FILLER_SQL = "CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 4000) n"
COMMIT_LOOP_SQL = b"""DO $$ BEGIN
    ALTER TABLE t ADD insert_time timestamptz;
    FOR row_id IN 2..100000 LOOP
        INSERT INTO t (id, insert_time) VALUES (row_id, clock_timestamp()); COMMIT; PERFORM pg_sleep(0.002);
    END LOOP; END $$"""


def make_arguments(moment):
    return "db", "restore", "source", "--at", moment, "--in-place"


def get_settings(cluster):
    status = cluster.get_database_status("source")
    schedules = cluster.run_json("db", "schedules", "source")["schedules"]
    return ([status[key] for key in ("min_units", "max_units", "archive_retention_seconds", "host")],
            [(schedule["id"], schedule["units"]) for schedule in schedules])


def test_the_name_url_settings_and_replaced_state_are_kept(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path, "--host-units", "4")
    url = create_with_row(cluster, "source")
    old_id = cluster.get_database_status("source")["id"]
    first_moment = get_time()
    cluster.run("db", "resize", "source", "--min-units", 3, "--max-units", 4, "--archive-retention", "30d")
    cluster.run("db", "schedule", "source", "--at", "+1h", "--units", 4, "--for", "1h")
    settings = get_settings(cluster)
    with psycopg.connect(url, autocommit=True) as session:
        session.execute("INSERT INTO t VALUES (2)")
        second_moment = get_time()
        assert f"source.{old_id}" in cluster.run(*make_arguments(first_moment)).stderr
        with pytest.raises(psycopg.OperationalError):
            session.execute("INSERT INTO t VALUES (3)")
    run_psql(url, "INSERT INTO t VALUES (4)")
    assert query_value(url, IDS_SQL) == [1, 4]
    assert get_settings(cluster) == settings and cluster.run("db", "url", "source").stdout.strip() == url
    cluster.run("db", "unschedule", "source", 1)
    cluster.resize_database("source", 1, 4)
    assert read_restored(cluster, second_moment) == [1, 2]
    assert read_restored(cluster, "now") == [1, 4]
    for flag, message in (("--to=other", "excludes"), ("--max-units=2", "keeps the settings")):
        assert message in cluster.run(*make_arguments("now"), flag, check=False).stderr

    cluster.run("db", "drop", "source")
    assert "--to source" in cluster.run(*make_arguments(first_moment), check=False).stderr
    cluster.run("db", "undrop", f"source.{old_id}")
    assert query_value(cluster.run("db", "url", "source").stdout.strip(), IDS_SQL) == [1, 2]


def test_a_restore_has_the_commits_that_were_acknowledged_during_the_swap(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    old_id = cluster.get_database_status("source")["id"]
    moment = get_time()
    command = cluster.make_command(*make_arguments(moment))
    with contextlib.closing(psycopg.connect(url, autocommit=True)) as session:
        session.pgconn.send_query(COMMIT_LOOP_SQL)
        wait_until(lambda: query_value(url, "SELECT count(*) > 2 FROM t"))
        # The compute goes on committing until its volume is fenced.
        for name in ("agent-1", "gateway-1"):
            cluster.signal_node(name, signal.SIGSTOP)
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: list_databases(cluster, "dropped"), 120)
            finally:
                for name in ("agent-1", "gateway-1"):
                    cluster.signal_node(name, signal.SIGCONT)
    assert process.returncode == 0
    old_url = cluster.run("db", "restore", f"source.{old_id}", "--at", "latest", "--to", "old").stdout.strip()
    # The last row's time is between the last two commits.
    during_swap = query_value(old_url, "SELECT max(insert_time) FROM t").isoformat()
    assert read_restored(cluster, during_swap) == query_value(old_url, IDS_SQL)[:-1]

    after_swap = get_time()
    cluster.run("db", "drop", "source")
    cluster.run("db", "undrop", f"source.{old_id}")
    run_psql(url, "INSERT INTO t VALUES (0)")
    assert read_restored(cluster, after_swap) == [1]


def test_a_restore_that_fails_after_a_change_of_leader_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path,
                            "--node-flag=storage:--repair-mib-per-second=1")
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL)
    run_psql(url, FILLER_SQL.replace("filler", "second_filler"))
    old_id = cluster.get_database_status("source")["id"]
    command = cluster.make_command(*make_arguments(get_time()))
    run_psql(url, "INSERT INTO t VALUES (2)")
    # The restarted storage nodes have lost their parts of the copy, and cannot read them again.
    names = ["controller-1", "storage-1", "storage-3", "storage-5"]
    pids = [node["pid"] for node in cluster.get_nodes() if node["name"] in names]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "of about" in line)
        signal_all(pids)
        for path in (tmp_path / old_id).glob("image-*"):
            path.unlink()
        start_nodes(cluster, *names)
        assert "fewer than 4" in process.communicate()[1] and process.returncode == 1
    wait_until(lambda: [row["id"] for row in cluster.run_json("db", "list")["databases"]] == [old_id], 60)
    cluster.signal_node("controller-1")
    start_nodes(cluster, "controller-1")
    assert [row["id"] for row in cluster.run_json("db", "list")["databases"]] == [old_id]
    assert query_value(url, IDS_SQL) == [1, 2]


def test_a_restore_survives_a_change_of_leader_and_an_interrupted_command(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path, "--controllers", "2",
                            "--node-flag=storage:--repair-mib-per-second=1")
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL)
    first_id = cluster.get_database_status("source")["id"]
    moment = get_time()
    run_psql(url, "INSERT INTO t VALUES (2)")
    command = cluster.make_command(*make_arguments(moment))

    leader_name = find_leader(cluster)["name"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "of about" in line)
        assert list_databases(cluster, "creating")
        cluster.signal_node(leader_name)
        assert f"source.{first_id}" in process.communicate()[1] and process.returncode == 0
    assert query_value(url, IDS_SQL) == [1]
    assert not list_databases(cluster, "creating")
    old_id = cluster.get_database_status("source")["id"]
    run_psql(url, "INSERT INTO t VALUES (3)")

    with subprocess.Popen(command) as process:
        wait_until(lambda: list_databases(cluster, "creating"), 60)
        process.kill()
    new_url = cluster.run("db", "password", "source").stdout.strip()
    wait_until(lambda: cluster.get_database_status("source")["id"] != old_id, 120)
    cluster.run("down")
    cluster.run("up")
    assert query_value(new_url, IDS_SQL) == [1]
    databases = cluster.run_json("db", "list")["databases"]
    assert {database["id"] for database in databases if "drop_time" in database} == {first_id, old_id}
