"""A drain whose only destination cannot start computes."""

import shutil
import subprocess
import time

import psycopg
from control_plane_support import call_api, create_with_row

from support.cluster import wait_until


def test_a_drain_does_not_repeat_a_failed_move_at_once(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    cluster.run("db", "move", "a", "--host", "agent-1")
    cluster.run("node", "stop", "agent-2")
    for name in ("tusker", "tusker-agent"):
        shutil.copy(cluster.bin_directory / name, tmp_path)
    shutil.copy("/bin/false", tmp_path / "tusker-compute")
    subprocess.run([tmp_path / "tusker", *cluster.make_command("node", "start", "agent-2")[1:]], check=True)
    first_generation = cluster.get_database_status("a")["generation"]

    def find_returned_generation():
        status = cluster.get_database_status("a")
        is_back = status["host"] == "agent-1" and status["state"] == "ready"
        return is_back and status["generation"] != first_generation and status["generation"]

    with psycopg.connect(url, autocommit=True) as session:
        call_api(cluster, "PATCH", "/v1/nodes/agent-1", {"is_draining": True})
        generation = wait_until(find_returned_generation, 60)
        time.sleep(4)  # Several rounds of the drain.
        assert cluster.get_database_status("a")["generation"] == generation
        assert session.execute("SELECT id FROM t").fetchone() == (1,)
