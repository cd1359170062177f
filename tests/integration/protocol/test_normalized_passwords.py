"""Non-ASCII passwords at an application gateway."""

import subprocess
from urllib.parse import quote

import psycopg
import pytest
from test_application_gateway import ApplicationGateway, get_connection_error

from support.cluster import wait_until


# SASLprep changes the first three. It prohibits the control character, so clients use the last one as it is.
@pytest.mark.parametrize("password", ["m\u00b2", "a\u00a0b", "a\u0308", "m\u00b2\u0007"])
def test_application_gateway_accepts_a_password_that_saslprep_changes(
        cluster, database_url, connection, tmp_path, password):
    secret = connection.pgconn.encrypt_password(password.encode(), b"app", b"scram-sha-256").decode()
    connection.execute(f"CREATE USER app PASSWORD '{secret}'")
    role_url = f"postgresql://app:{quote(password)}@" + database_url.split("@")[1]
    psycopg.connect(role_url).close()
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    gateway.urls_path.write_text(role_url)
    with subprocess.Popen(gateway.command) as process:
        try:
            url = gateway.make_local_url(role_url)
            wait_until(lambda: "Connection refused" not in get_connection_error(url))
            assert not get_connection_error(url)
        finally:
            process.kill()
