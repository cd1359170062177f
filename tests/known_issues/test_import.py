"""Open bugs of db import."""

import pytest
from control_plane_support import query_value

from support.clients import run_psql


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="db import neither copies nor reports default_transaction_read_only")
def test_read_only_default_is_copied_or_reported(cluster, reference_url):
    setting = "default_transaction_read_only"
    run_psql(reference_url, f"ALTER DATABASE {reference_url.rpartition('/')[2]} SET {setting} = on")
    name = cluster.make_database_name()
    result = cluster.run("db", "import", name, "--from", reference_url)
    try:
        assert setting in result.stderr or query_value(result.stdout.strip(), f"SHOW {setting}") == "on"
    finally:
        cluster.drop_database(name)
