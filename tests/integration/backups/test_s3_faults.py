"""A restore from a store that fails, delays or reorders requests is exact, or fails. All is on loopback."""

import contextlib
import datetime
import random
import re
import subprocess
import threading
import time

import pytest
from control_plane_support import create_with_row, find_leader, list_databases, query_value, start_nodes
from test_archive import IDS_SQL, format_time, get_time, insert_and_archive, list_ranges, read_restored
from test_restore_clocks import set_clock_offset
from test_s3_archive import make_flags, s3, set_aws_variables  # noqa: F401

from support.clients import run_psql
from support.cluster import wait_until
from support.s3_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, FaultProxy


@pytest.fixture
def proxy(s3):  # noqa: F811
    with contextlib.closing(FaultProxy(s3, [None])) as proxy:
        yield proxy


def test_an_outage_does_not_make_a_restore_select_a_namesake(start_cluster, proxy):
    flags = make_flags(proxy.endpoint, "namesake")
    cluster = start_cluster(*flags)
    urls = [create_with_row(cluster, "source", 1), create_with_row(cluster, "staging", 2)]
    old_id = cluster.get_database_status("source")["id"]
    moment = get_time()
    insert_and_archive(cluster, urls[0], 3)
    cluster.run("db", "rename", "source", "retired")
    cluster.run("db", "rename", "staging", "source")
    insert_and_archive(cluster, cluster.run("db", "url", "source").stdout.strip(), 4)
    wait_until(lambda: any(f"/databases/retired.{old_id}" in key for _, key in list(proxy.attempt_counts)))
    cluster.run("down")

    empty_cluster = start_cluster(*flags)
    proxy.attempt_counts.clear()
    # That is all attempts of three requests.
    proxy.faults = lambda _, target, index: "503" if f"/names/{old_id}" in target and index < 24 else None
    assert read_restored(empty_cluster, moment) == [1]
    # One of the history's two objects suffices.
    proxy.faults = lambda _, target, index: "503" if target.endswith(f"/names/{old_id}") else None
    assert read_restored(empty_cluster, moment) == [1]


@pytest.mark.parametrize("fault", ["100 Continue", "no length"])
def test_a_store_may_use_any_valid_reply_and_policy(start_cluster, proxy, fault):
    proxy.faults = lambda method, _, index: "200 with an error" if method == "PUT" and index == 0 else fault
    proxy.requires_checksum = proxy.hides_missing_keys = True
    flags = make_flags(proxy.endpoint, fault)
    cluster = start_cluster(*flags)
    insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    assert "archive_error" not in cluster.get_database_status("source")
    cluster.run("down")
    assert read_restored(start_cluster(*flags), "latest") == [1, 2]


def test_commands_wait_for_a_slow_archive_and_report_their_outcome(start_cluster, proxy):
    cluster = start_cluster(*make_flags(proxy.endpoint, "slow"))
    url = create_with_row(cluster, "source")
    moment = insert_and_archive(cluster, url, 2)
    delays_seconds = [4, 4, 4]

    def delay_reads(method, target, _):
        if method == "GET" and re.search(r"/image-|/databases/source|prefix=slow/\w{16}/", target):
            time.sleep(delays_seconds.pop() if delays_seconds else 0)

    proxy.faults = delay_reads
    status = cluster.get_database_status("source")
    assert status["restorable"] and "archive_error" not in status

    proxy.faults = ["503"]
    command = cluster.make_command("db", "restore", "source", "--at", moment, "--in-place")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        first_line = process.stderr.readline()
        is_creating = bool(list_databases(cluster, "creating"))
        proxy.faults = [None]
        process.communicate()
    assert first_line.startswith("waiting: ") and not is_creating and process.returncode == 0
    assert query_value(url, IDS_SQL) == [1]


def test_delayed_writes_and_failed_deletions_leave_the_catalog_correct(start_cluster, proxy):
    def choose_fault(method, target, index):
        if method == "PUT" and "/databases/" in target and index == 0:
            return "delayed"
        return "503" if method == "DELETE" and "/databases/source." in target and index < 8 else None

    def list_keys(prefix):
        return [target for method, target in list(proxy.attempt_counts)
                if method == "PUT" and f"/databases/{prefix}" in target
                and proxy.s3.send_signed("HEAD", target)[0] == 200]

    flags = make_flags(proxy.endpoint, "delayed")
    cluster = start_cluster(*flags)
    proxy.faults = choose_fault
    moment = insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    cluster.run("db", "rename", "source", "renamed")
    wait_until(lambda: list_keys("renamed.") and not list_keys("source."))
    cluster.run("down")
    proxy.faults = [None]
    proxy.deliver_delayed_requests()
    assert read_restored(start_cluster(*flags), moment) == [1]


def test_another_node_takes_over_from_an_archiver_with_wrong_credentials(start_cluster, proxy, tmp_path,
                                                                         monkeypatch):
    def write_credentials(node_name, secret):
        (tmp_path / node_name).write_text(
            f"[default]\naws_access_key_id={ACCESS_KEY_ID}\naws_secret_access_key={secret}\n")

    cluster = start_cluster(*make_flags(proxy.endpoint, "credentials"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    for node in cluster.get_nodes("storage"):
        write_credentials(node["name"], SECRET_ACCESS_KEY)
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / node["name"]))
        cluster.run("node", "stop", node["name"])
        start_nodes(cluster, node["name"])
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    failing_name = cluster.get_database_status("source")["archive_node"]
    write_credentials(failing_name, "wrong")
    time.sleep(1.1)  # The file is then read again.
    run_psql(url, "INSERT INTO t VALUES (3)")
    wait_until(lambda: cluster.get_database_status("source")["archive_node"] != failing_name, 90)
    assert read_restored(cluster, "latest") == [1, 2, 3]


def test_an_object_that_the_store_cannot_read_is_replaced(start_cluster, proxy):
    cluster = start_cluster(*make_flags(proxy.endpoint, "unreadable"))
    url = create_with_row(cluster, "source")
    lost_moment = insert_and_archive(cluster, url, 2)
    insert_and_archive(cluster, url, 3)
    proxy.faults = lambda method, target, _: "503" if method == "GET" and "/log-0-0-0-" in target else None
    parse_time = datetime.datetime.fromisoformat
    wait_until(lambda: any(parse_time(each["start_time"]) > parse_time(lost_moment)
                           for each in list_ranges(cluster)), 150)
    assert read_restored(cluster, "latest") == [1, 2, 3]


def test_a_restore_that_is_interrupted_while_it_is_planned_changes_nothing(start_cluster, proxy):
    cluster = start_cluster(*make_flags(proxy.endpoint, "interrupted"))
    url = create_with_row(cluster, "source")
    moment = insert_and_archive(cluster, url, 2)
    is_planning, is_interrupted = threading.Event(), threading.Event()

    def hold_log_reads(method, target, _):
        if method == "GET" and "/log-" in target:
            is_planning.set()
            is_interrupted.wait()

    proxy.faults = hold_log_reads
    command = cluster.make_command("db", "restore", "source", "--at", moment, "--in-place")
    with subprocess.Popen(command) as process:
        is_planning.wait(60)
        process.kill()
    cluster.run("db", "list")  # The controller has then seen the connection close.
    is_interrupted.set()
    log_path = cluster.data_directory / "nodes/controller-1/log"
    wait_until(lambda: "/source/restore" in log_path.read_text())
    assert len(cluster.run_json("db", "list")["databases"]) == 1 and query_value(url, IDS_SQL) == [1, 2]


def test_a_purge_frees_a_full_archive(start_cluster, proxy):
    cluster = start_cluster(*make_flags(proxy.endpoint, "full"))
    insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    proxy.faults = lambda method, *_: "507" if method == "PUT" else None
    log_path = next(target for _, target in list(proxy.attempt_counts) if "/log-" in target)
    assert log_path.startswith(f"/{BUCKET}/") and proxy.s3.send_signed("HEAD", log_path)[0] == 200
    cluster.run("db", "resize", "source", "--archive-retention", "0", "--yes")
    cluster.drop_database("source")
    wait_until(lambda: proxy.s3.send_signed("HEAD", log_path)[0] == 404)


@pytest.mark.heavy
def test_every_restore_of_a_faulty_history_is_exact_or_fails(start_cluster, proxy, tmp_path):
    generator, fault_generator = random.Random(49), random.Random(50)

    def choose_fault(method, *_):
        time.sleep(fault_generator.choice([0, 0, 0, 0.1]))
        if fault_generator.random() < 0.05:
            proxy.deliver_delayed_requests()
        faults = ["503", "reset", "truncation", "100 Continue", "no length"]
        return fault_generator.choice([None] * 15 + faults + ["delayed"] * (method in ("PUT", "DELETE")))

    flags = make_flags(proxy.endpoint, "history")
    cluster = start_cluster(*flags, "--compute-hosts", "3", "--controllers", "2")
    proxy.faults = choose_fault
    url = create_with_row(cluster, "source", 0)
    cluster.run("db", "move", "source", "--host", "agent-1")
    # Between two commits, with the number of rows then. No clock is wrong within 5 s of the first.
    moments = [(get_time(), 1)]
    assert read_restored(cluster, "latest") == [0]
    for host, offset_seconds in (("agent-2", 2), ("agent-3", -2)):
        set_clock_offset(cluster, host, offset_seconds, tmp_path)
    time.sleep(5)
    for row_id, host_number in enumerate([1, 1, 2, 2, 1, 3, 3, 1, 1, 1], start=1):
        cluster.run("db", "move", "source", "--host", f"agent-{host_number}")
        if row_id == 5:
            leader_name = find_leader(cluster)["name"]
            cluster.signal_node(leader_name)
            start_nodes(cluster, leader_name)
        time.sleep(generator.uniform(0.2, 1.5))
        moments.append((format_time(time.time()), row_id))
        time.sleep(generator.uniform(0.2, 1.5))
        run_psql(url, f"INSERT INTO t VALUES ({row_id})")
    assert read_restored(cluster, "latest") == list(range(11))
    ranges = list_ranges(cluster)
    cluster.run("down")

    empty_cluster = start_cluster(*flags)
    for index, (moment, row_count) in enumerate(moments):
        result = empty_cluster.run("db", "restore", "source", "--at", moment, "--to", f"copy{index}",
                                   "--archive-retention", "0", check=False)
        if result.returncode == 0:
            assert query_value(result.stdout.strip(), IDS_SQL) == list(range(row_count))
        else:
            assert index > 0 and "that time is ambiguous" in result.stderr
    assert len(ranges) == 1 and read_restored(empty_cluster, ranges[0]["end_time"]) == list(range(11))
