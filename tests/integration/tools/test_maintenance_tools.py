"""What PostgreSQL's maintenance and monitoring tools expect."""
import psycopg
import pytest

from support.clients import run_client


def test_statement_statistics_resolve_in_extension_schema(connection):
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute("TABLE public.pg_stat_statements")
    connection.execute("CREATE EXTENSION pg_stat_statements")
    connection.execute("CREATE VIEW frequent AS SELECT query FROM public.pg_stat_statements")
    connection.execute("SELECT 42")
    assert ("SELECT $1",) in connection.execute("TABLE frequent").fetchall()
    with pytest.raises(psycopg.Error):
        connection.execute("DROP VIEW public.pg_stat_statements")


def test_vacuumdb_analyzes_in_stages(database_url, connection):
    connection.execute("CREATE TABLE seat AS SELECT generate_series(1, 100) AS id")
    assert "full" in run_client("vacuumdb", "--analyze-in-stages", "--dbname", database_url)
