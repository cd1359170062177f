"""Known differences of values and errors from PostgreSQL's."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="text never holds a NUL byte")
def test_empty_char_becomes_a_bpchar_of_one_byte(connection):
    assert connection.execute("""SELECT octet_length(''::"char"::bpchar)""").fetchone() == (1,)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a final backslash hides the NULL marker")
def test_copy_ignores_a_final_backslash_after_null(connection):
    connection.execute("CREATE TABLE note (body text)")
    with connection.cursor().copy("COPY note FROM STDIN") as copy:
        copy.write("\\N\\")
    assert connection.execute("TABLE note").fetchall() == [(None,)]
