"""Open bugs of dumps."""

import os
import shutil
import subprocess

from support.known_issues import check_known_issue, expect_known_issue


def run_script(url, path):
    command = ["psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", path, url]
    return subprocess.run(command, capture_output=True, text=True)


@expect_known_issue("a dump's script computes a generated column before the later rows of its table exist")
def test_dump_restores_a_generated_column_that_requires_a_later_row(
    cluster, database_name, database_url, connection, tmp_path
):
    connection.execute("""
        CREATE FUNCTION get_name(int) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT AS $$DECLARE result text;
          BEGIN SELECT name INTO STRICT result FROM public.area WHERE id = $1; RETURN result; END$$;
        CREATE TABLE area (id int PRIMARY KEY, name text, parent_id int,
          parent_name text GENERATED ALWAYS AS (get_name(parent_id)) STORED);
        INSERT INTO area VALUES (2, 'hall'); INSERT INTO area VALUES (1, 'stalls', 2)""")
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql")
    connection.execute("DROP TABLE area; DROP FUNCTION get_name")
    result = run_script(database_url, tmp_path / "dump.sql")
    check_known_issue("query returned no rows" in result.stderr, result.stderr)
    assert result.returncode == 0


@expect_known_issue("a dump's script loads the tables whose generated columns call a routine in name order")
def test_dump_restores_a_generated_column_that_requires_a_later_table_with_such_a_column(
    cluster, database_name, database_url, connection, tmp_path
):
    connection.execute("""
        CREATE FUNCTION make_code(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
        CREATE TABLE zone (id int, name text, code text GENERATED ALWAYS AS (make_code(name)) STORED);
        CREATE FUNCTION get_name(int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$DECLARE result text;
          BEGIN SELECT name INTO STRICT result FROM public.zone WHERE id = $1; RETURN result; END$$;
        CREATE TABLE seat (zone_id int, zone_name text GENERATED ALWAYS AS (get_name(zone_id)) STORED);
        INSERT INTO zone VALUES (1, 'hall'); INSERT INTO seat VALUES (1)""")
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql")
    connection.execute("DROP TABLE seat, zone; DROP FUNCTION get_name, make_code")
    result = run_script(database_url, tmp_path / "dump.sql")
    check_known_issue("query returned no rows" in result.stderr, result.stderr)
    assert result.returncode == 0


@expect_known_issue("a dump's script evaluates every row once for each link of a chain of generated values")
def test_dump_restores_a_running_total_with_a_linear_number_of_calls(
    cluster, database_name, database_url, connection, tmp_path
):
    row_count = 40
    connection.execute(f"""
        CREATE FUNCTION get_total(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
          RAISE WARNING 'get_total was called';
          RETURN coalesce((SELECT total FROM public.ledger WHERE id = $1), 0); END$$;
        CREATE TABLE ledger (id int PRIMARY KEY,
          total int GENERATED ALWAYS AS (get_total(id - 1) + 1) STORED);
        DO 'BEGIN FOR n IN 1..{row_count} LOOP INSERT INTO ledger VALUES (n); END LOOP; END'""")
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql")
    connection.execute("DROP TABLE ledger; DROP FUNCTION get_total")
    result = run_script(database_url, tmp_path / "dump.sql")
    assert result.returncode == 0, result.stderr
    assert connection.execute("SELECT count(*) FROM ledger WHERE total = id").fetchone() == (row_count,)
    call_count = result.stderr.count("get_total was called")
    check_known_issue(call_count > row_count**2 / 2, f"{call_count} calls")
    assert row_count <= call_count <= 10 * row_count


@expect_known_issue("a dump's script does not compare the generated values of a table that was being written")
def test_dump_under_load_keeps_a_generated_value_that_reads_itself(
    cluster, database_name, database_url, connection, tmp_path, monkeypatch
):
    connection.execute("""
        CREATE TABLE price AS SELECT 10 AS amount;
        CREATE FUNCTION get_price(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN coalesce(
          (SELECT paid FROM public.sale WHERE id = $1), (SELECT amount FROM public.price)); END$$;
        CREATE TABLE sale (id serial, paid int GENERATED ALWAYS AS (get_price(id)) STORED);
        INSERT INTO sale DEFAULT VALUES; UPDATE price SET amount = 20""")
    wrapper_path = tmp_path / "pg_dump"
    wrapper_path.write_text(f"""#!/bin/sh
        psql -qX -c 'INSERT INTO sale DEFAULT VALUES' '{database_url}' &&
          exec {shutil.which("pg_dump")} "$@"\n""")
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql")
    connection.execute("DROP TABLE price, sale; DROP FUNCTION get_price")
    result = run_script(database_url, tmp_path / "dump.sql")
    rows = connection.execute("SELECT paid FROM sale WHERE id = 1").fetchall()
    check_known_issue(result.returncode == 0 and rows == [(20,)], rows)
    assert rows == [(10,)] or "other generated values" in result.stderr
