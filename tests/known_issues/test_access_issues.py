"""Known issues of ending a login's access."""

import signal

import psycopg
from control_plane_support import signal_all
from test_application_gateway import ApplicationGateway
from test_session_resumption import crash_compute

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
