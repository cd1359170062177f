"""A session that is terminated between a crash and its resumption does not continue."""

import signal

import psycopg
import pytest
from control_plane_support import query_value, signal_all
from test_application_gateway import ApplicationGateway
from test_session_resumption import crash_compute


@pytest.mark.parametrize("uses_command, crashes_again", [(False, False), (True, False), (False, True)])
def test_a_session_that_has_yet_to_resume_can_be_terminated(start_cluster, tmp_path, uses_command,
                                                            crashes_again):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with (gateway.serve(url) as local_url, psycopg.connect(local_url, autocommit=True) as session,
          psycopg.connect(local_url, autocommit=True) as other_session):
        for connection in session, other_session:
            connection.execute("SELECT 1")
        termination = f"SELECT pg_terminate_backend({session.info.backend_pid})"
        signal_all([gateway.process.pid], signal.SIGSTOP)
        try:
            crash_compute(cluster, "shop")
            if uses_command:
                cluster.run("db", "terminate", "shop", session.info.backend_pid)
            else:
                assert query_value(url, termination)
            assert not query_value(url, termination)
            if crashes_again:
                crash_compute(cluster, "shop")
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")
        assert session.closed
        assert other_session.execute("SELECT 1").fetchone() == (1,)
