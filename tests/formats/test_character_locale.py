"""A database keeps its rules of letter case for ever, because its indexes depend on them."""

import psycopg

from formats.make_archive import DATABASE_NAME, DIRECTORY, reserve_ports
from support.cluster import Cluster, wait_until

QUERY = "SELECT current_setting('lc_ctype'), lower('Ü'), 'ü' ILIKE 'Ü', 'ü' ~ '[[:alpha:]]'"


def test_locale_survives_schema_changes_and_restarts():
    with Cluster(ports=reserve_ports(), archive=DIRECTORY / "format_1.tar.xz") as cluster:
        cluster.create_database("new")
        for name, expected in (
            (DATABASE_NAME, ("C", "Ü", False, False)),
            ("new", ("C.UTF-8", "ü", True, True)),
        ):
            url = cluster.run("db", "url", name).stdout.strip()
            with psycopg.connect(url, autocommit=True) as connection:
                assert connection.execute(QUERY).fetchone() == expected
                connection.execute("CREATE TABLE added (name text)")
            old_pid = cluster.signal_compute(name)
            wait_until(lambda: cluster.get_database_status(name).get("pid") not in (None, 0, old_pid))
            with psycopg.connect(url) as connection:
                assert connection.execute(QUERY).fetchone() == expected
