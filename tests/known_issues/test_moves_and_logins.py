"""Open bugs of moves and of application gateways. The README's known issues describe them."""

import pytest
from test_application_gateway import ApplicationGateway, get_connection_error


# Not strict, because a slow machine can take the 5 s.
@pytest.mark.xfail(raises=AssertionError, reason="only the next renewal of the ticket checks the password")
def test_an_application_gateway_refuses_a_replaced_password_of_a_role(
    cluster, connection, database_url, tmp_path
):
    connection.execute("CREATE USER app PASSWORD 'old'")
    role_url = "postgresql://app:old@" + database_url.split("@")[1]
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as url:
        connection.execute("ALTER USER app PASSWORD 'new'")
        assert get_connection_error(url)
