"""Open bugs of dumps."""

import subprocess

from support.known_issues import check_known_issue, expect_known_issue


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
    result = subprocess.run(["psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "dump.sql",
                             database_url], capture_output=True, text=True)
    check_known_issue("query returned no rows" in result.stderr, result.stderr)
    assert result.returncode == 0
