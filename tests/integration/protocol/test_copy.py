"""COPY with files as users save them, and with bad data."""

import datetime
import decimal
import re

import psycopg
import pytest

from support.clients import run_psql

TABLE = """CREATE TABLE sale (id int PRIMARY KEY, name varchar(10) NOT NULL, day date,
                              price numeric CHECK (price >= 0))"""
CSV = "(FORMAT csv, HEADER)"
HEADER = b"id,name,day,price\n"
EXPECTED_ROWS = [
    (1, "Zoë", datetime.date(2027, 3, 14), decimal.Decimal("9.50")),
    (2, 'a,"b"', None, None),
]
CLEAN_CSV = HEADER + '1,Zoë,2027-03-14,9.50\n2,"a,""b""",,\n'.encode()


@pytest.fixture
def connection(module_database_url):
    with psycopg.connect(module_database_url, autocommit=True) as opened:
        opened.execute(f"DROP TABLE IF EXISTS sale; {TABLE}")
        yield opened


def copy_in(connection, target, data, piece_bytes=7):
    with connection.cursor().copy(f"COPY {target}") as copy:
        for offset in range(0, len(data), piece_bytes):
            copy.write(data[slice(offset, offset + piece_bytes)])


def copy_out(connection, source):
    with connection.cursor().copy(f"COPY {source}") as copy:
        return b"".join(map(bytes, copy))


def get_rows(connection):
    return connection.execute("SELECT * FROM sale ORDER BY id").fetchall()


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(CLEAN_CSV, id="clean"),
        pytest.param(CLEAN_CSV.replace(b"\n", b"\r\n"), id="crlf"),
        pytest.param(CLEAN_CSV.replace(b"\n", b"\r"), id="cr"),
        pytest.param(CLEAN_CSV.replace(b"\n", b"\r\n", 1), id="mixed-line-endings"),
        pytest.param(b"\xef\xbb\xbf" + CLEAN_CSV, id="byte-order-mark"),
        pytest.param(CLEAN_CSV[:-1], id="no-final-newline"),
        pytest.param(CLEAN_CSV + b"\n  \r\n", id="blank-lines"),
        pytest.param(
            CLEAN_CSV.replace(b"2027-03-14,9.50", b" 14 MAR 2027 , 9.50 "), id="spaces-and-month-name"
        ),
        pytest.param(CLEAN_CSV.replace(b"2027-03-14", b'"March 14, 2027"'), id="quoted-date"),
        pytest.param(CLEAN_CSV.replace(b"id,name", b"ID, Name"), id="header-case"),
    ],
)
@pytest.mark.parametrize("header", ["HEADER", "HEADER MATCH"])
def test_csv_as_users_save_it(connection, data, header):
    copy_in(connection, f"sale FROM STDIN (FORMAT csv, {header})", data)
    assert get_rows(connection) == EXPECTED_ROWS


@pytest.mark.parametrize(
    "line, sqlstate, context",
    [
        (b"x,a,,", "22P02", 'COPY sale, line 3, column id: "x"'),
        (b"9999999999,a,,", "22003", 'COPY sale, line 3, column id: "9999999999"'),
        (b"2,abcdefghijk,,", "22001", 'COPY sale, line 3, column name: "abcdefghijk"'),
        (b"2,a,2027-02-30,", "22008", 'COPY sale, line 3, column day: "2027-02-30"'),
        (b"2,Zo\xeb,,", "22021", "COPY sale, line 3, column name"),
        (b"2,a\0,,", "22021", "COPY sale, line 3, column name"),
        (b'2,"a,,', "22P04", "COPY sale, line 3, column name"),
        (b"2,a", "22P04", 'COPY sale, line 3: "2,a"'),
        (b"2,a,,,", "22P04", "COPY sale, line 3"),
        (b"2,,,", "23502", 'COPY sale, line 3: "2,,,"'),
        (b"2,a,,-1", "23514", 'COPY sale, line 3: "2,a,,-1"'),
        (b"1,a,,", "23505", "COPY sale, line 3"),
    ],
)
def test_bad_data_names_its_position_and_loads_nothing(connection, line, sqlstate, context):
    with pytest.raises(psycopg.Error) as raised:
        copy_in(connection, f"sale FROM STDIN {CSV}", HEADER + b"1,a,,\n" + line + b"\n3,c,,\n")
    assert (raised.value.sqlstate, raised.value.diag.context) == (sqlstate, context)
    assert get_rows(connection) == []


@pytest.mark.parametrize(
    "data, hint",
    [(CLEAN_CSV.replace(b",", b";"), "DELIMITER ';'"), (CLEAN_CSV.decode().encode("utf-16"), "UTF-16")],
    ids=["semicolons", "utf-16"],
)
def test_wrong_dialect_gets_a_hint(connection, data, hint):
    with pytest.raises(psycopg.DataError) as raised:
        copy_in(connection, f"sale FROM STDIN {CSV}", data)
    assert hint in raised.value.diag.message_hint


def test_duplicate_in_a_later_batch_names_its_line(connection):
    data = b"".join(b"%d\tname\n" % number for number in [*range(200_000), 17, *range(200_000, 300_000)])
    with pytest.raises(psycopg.errors.UniqueViolation) as raised:
        copy_in(connection, "sale (id, name) FROM STDIN", data, piece_bytes=65536)
    assert raised.value.diag.context == "COPY sale, line 200001"
    assert raised.value.diag.message_detail == "Key (id)=(17) already exists."


def test_overlong_line_is_refused(connection):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        copy_in(connection, "sale FROM STDIN", b"a" * (65 << 20), piece_bytes=65536)
    assert get_rows(connection) == []


def test_client_can_abandon_a_copy(connection):
    with pytest.raises((KeyError, psycopg.errors.QueryCanceled)), connection.cursor().copy(
        "COPY sale FROM STDIN"
    ) as copy:
        copy.write(b"1\ta\t\\N\t\\N\n")
        raise KeyError
    assert get_rows(connection) == []


@pytest.mark.parametrize(
    "options",
    [
        "",
        "(DELIMITER '|', NULL 'nil', HEADER)",
        CSV,
        "(FORMAT csv, QUOTE '''', ESCAPE '\\', DELIMITER ';')",
        "BINARY",
    ],
)
def test_formats_match_postgresql(connection, reference_url, options):
    create = """DROP TABLE IF EXISTS wide;
                CREATE TABLE wide (t text, b bytea, n numeric, a int[], j jsonb, z timestamptz)"""
    with psycopg.connect(reference_url, autocommit=True) as reference:
        reference.execute(create)
        reference.execute(
            r"""
            INSERT INTO wide VALUES
              (E'tab\t, "quote" ''\\ é\r\n', '\x00ff', 1.50, '{1,NULL}', '{"a": "b\n"}', '2027-01-01Z'),
              ('', '', 'NaN', '{}', 'null', 'infinity'),
              ('\.', NULL, NULL, NULL, NULL, NULL), ('\N', NULL, 0, NULL, '1', NULL)
            """
        )
        expected = copy_out(reference, f"wide TO STDOUT {options}")
    connection.execute(create)
    copy_in(connection, f"wide FROM STDIN {options}", expected)
    assert copy_out(connection, f"wide TO STDOUT {options}") == expected
    assert copy_out(connection, f"(SELECT * FROM wide) TO STDOUT {options}") == expected


def test_defaults_filter_and_forced_nulls(connection):
    connection.execute(
        "ALTER TABLE sale ALTER id ADD GENERATED ALWAYS AS IDENTITY, ALTER price SET DEFAULT 5"
    )
    copy_in(
        connection,
        "sale (name, day) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (name), FORCE_NULL (day)) "
        "WHERE name <> 'skip'",
        b',""\nskip,\n',
    )
    assert get_rows(connection) == [(1, "", None, 5)]


def test_psql_copy_round_trip(connection, module_database_url, tmp_path):
    (tmp_path / "in.csv").write_bytes(b"\xef\xbb\xbf" + CLEAN_CSV.replace(b"\n", b"\r\n"))
    run_psql(
        module_database_url,
        f"\\copy sale FROM '{tmp_path}/in.csv' {CSV}\n\\copy sale TO '{tmp_path}/out.csv' {CSV}",
    )
    assert (tmp_path / "out.csv").read_bytes() == CLEAN_CSV


def get_error_line(url, options, data):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("""
            DROP TABLE IF EXISTS note; CREATE TABLE note (id int PRIMARY KEY CHECK (id > 0), body text,
                                                          parent_id int REFERENCES note)""")
        with pytest.raises(psycopg.Error) as raised:
            copy_in(connection, f"note FROM STDIN {options}", data)
    return raised.value.sqlstate, re.findall(r"^COPY note, line (\d+)", raised.value.diag.context or "")


@pytest.mark.parametrize("bad_row", ["x,{0},1", "1,{0},1", "-1,{0},1", "3,{0}", "3,{0},9"])
@pytest.mark.parametrize("options, line_end, value", [
    ("(DELIMITER ',')", "\n", "a\\\nb"), ("(DELIMITER ',')", "\r\n", "a\\\r\\\nb"),
    ("CSV", "\n", '"a\nb\nc"'), ("CSV", "\r\n", '"a\r\nb"'), ("CSV", "\r\n", '"a\nb"'),
    ("CSV HEADER", "\n", '"a\nb"')])
def test_line_numbers_after_line_breaks_in_values_are_postgresqls(module_database_url, reference_url, options,
                                                                  line_end, value, bad_row):
    rows = ["5,{0},1", "1,{0},1", "2,{0},1", bad_row, "4,{0},1", ""]
    data = line_end.join(rows).format(value).encode()
    assert get_error_line(module_database_url, options, data) == get_error_line(reference_url, options, data)
