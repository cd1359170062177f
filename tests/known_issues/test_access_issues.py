"""Known issues of ending a login's access."""

import signal

import psycopg
from control_plane_support import signal_all, start_nodes, stop_nodes
from test_application_gateway import ApplicationGateway
from test_fleet_restore import STORAGE_NAMES, replace_etcd, save_snapshot
from test_session_resumption import crash_compute
from test_tokens import create_token, run_with_token
from test_wiped_node_votes import replace_password_and_lose_its_record, wait_for_markers

from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("a compute learns of a crashed one's session only when its gateway resumes it")
def test_a_session_that_has_yet_to_resume_is_listed(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(url) as local_url, psycopg.connect(local_url, autocommit=True) as session:
        session.execute("SELECT 1")
        signal_all([gateway.process.pid], signal.SIGSTOP)
        crash_compute(cluster, "shop")
        with psycopg.connect(url, autocommit=True) as owner:
            query = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
            [is_found] = owner.execute(query).fetchone()
        gateway.process.send_signal(signal.SIGCONT)
        check_known_issue(not is_found, "the session is not found")


@expect_known_issue("a revocation counts today's storage nodes, and a leader those that etcd lists")
def test_a_revocation_survives_the_restore_of_a_snapshot_with_fewer_nodes(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    token = create_token(cluster, "contractor", "--scope", "admin")
    wait_for_markers(cluster)
    save_snapshot(cluster)
    cluster.run("up", "--storage-nodes", 9)
    stop_nodes(cluster, *STORAGE_NAMES[:3])
    wait_until(lambda: len(list(cluster.data_directory.glob("nodes/storage-[4-9]/data/state-marker"))) == 6)
    cluster.run("token", "revoke", "contractor")
    stop_nodes(cluster, "controller-1", "agent-1", *STORAGE_NAMES[3:])
    start_nodes(cluster, *STORAGE_NAMES[:3])
    replace_etcd(cluster, restores_snapshot=True)
    check_known_issue(run_with_token(cluster, token, "db", "list").returncode == 0, "the token is accepted")


@expect_known_issue("a rebuild does not copy the database's record")
def test_two_rebuilt_copies_do_not_confirm_a_record(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    replace_password_and_lose_its_record(cluster, STORAGE_NAMES[2:4])
    stop_nodes(cluster, *STORAGE_NAMES[4:])
    replace_etcd(cluster, restores_snapshot=True)
    result = cluster.run("db", "resize", "shop", "--max-units", 8, check=False)
    check_known_issue(result.returncode == 0, "the snapshot's record is changed and published")
