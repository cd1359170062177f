"""Operations that meet: a restore and a rebuild, a purge and lost objects, a removal and a creation."""

import concurrent.futures
import contextlib
import time
import urllib.error

from control_plane_support import create_with_row, make_api_caller, signal_all
from test_archive import get_time, insert_and_archive, list_ranges, read_restored
from test_restore_points import list_copy_states

from support.clients import run_psql
from support.cluster import wait_until


def test_a_rebuild_leaves_no_gap_in_the_archive(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12", "--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    status = cluster.get_database_status("source")
    wait_until(lambda: list_copy_states(cluster) == ["current"] * 6)
    lost_names = sorted(status["storage_nodes"], key=lambda name: name != status["archive_node"])[:3]
    pids = [cluster.get_node(name)["pid"] for name in lost_names]
    run_psql(url, "INSERT INTO t VALUES (3)")
    signal_all(pids)
    loss_time = get_time()
    arguments = ("db", "rebuild", "source", "--nodes-are-destroyed")
    wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0)
    insert_and_archive(cluster, url, 4)
    assert len(list_ranges(cluster)) == 1
    assert read_restored(cluster, loss_time) == [1, 2, 3]
    assert read_restored(cluster, "latest") == [1, 2, 3, 4]


def test_a_purge_waits_for_the_image_that_replaces_a_lost_archive(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "template")
    # No copy of a clone has the log from LSN 0, so only an image can fill its archive again.
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    insert_and_archive(cluster, url, 2)
    for path in (tmp_path / cluster.get_database_status("source")["id"]).glob("pages-*"):
        path.unlink()
    cluster.drop_database("source")
    wait_until(lambda: list(tmp_path.glob("databases/source.*.*.*.[1-9]*")), 60)
    assert read_restored(cluster, "latest") == [1, 2]


def test_no_database_is_created_on_a_node_that_is_removed(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "7")
    call_leader = make_api_caller(cluster)
    address = cluster.get_node("storage-7")["address"]

    def try_call(*arguments):
        with contextlib.suppress(urllib.error.HTTPError):
            return call_leader(*arguments) is not None

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        for index in range(20):
            call_leader("POST", "/v1/nodes", {"name": "storage-7", "address": address, "zone": "a"})
            creation = executor.submit(try_call, "POST", "/v1/databases", {"name": f"shop_{index}"})
            time.sleep(index / 2000)
            is_removed = try_call("DELETE", "/v1/nodes/storage-7")
            if creation.result():
                names = call_leader("GET", f"/v1/databases/shop_{index}")["storage_nodes"]
                assert not (is_removed and "storage-7" in names)
                call_leader("DELETE", f"/v1/databases/shop_{index}?purge=true")
