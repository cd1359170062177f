"""db import from PostgreSQL 18, which scripts/install_clients.sh installs."""

import contextlib

from test_clients import CONDA_BIN_DIRECTORY

from support.clients import run_psql
from support.postgresql import PostgreSql


def test_the_transaction_timeout_of_the_source_does_not_end_the_import(cluster, tmp_path, monkeypatch):
    (tmp_path / "pg_dump").write_text(f'#!/bin/sh\nsleep 1\nexec {CONDA_BIN_DIRECTORY}/pg_dump "$@"\n')
    (tmp_path / "pg_dump").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    monkeypatch.setattr("support.postgresql.POSTGRESQL_BIN_DIRECTORY", CONDA_BIN_DIRECTORY)
    name = cluster.make_database_name()
    with contextlib.closing(PostgreSql()) as server:
        url = server.create_database()
        run_psql(url, "CREATE TABLE seat AS SELECT 1 AS id")
        url += "?options=-c%20transaction_timeout%3D2s"
        result = cluster.run("db", "import", name, "--from", url, "--skip-unsupported")
    assert "SETTING transaction_timeout" in result.stderr and "Imported 1 rows" in result.stderr
    cluster.drop_database(name)
