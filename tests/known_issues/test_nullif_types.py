"""Open bugs of result types."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the comparison casts the date to a timestamp")
def test_nullif_keeps_the_type_of_a_date(connection):
    query = "SELECT pg_typeof(nullif(date '2027-03-01', timestamp '2027-03-02'))::text"
    assert connection.execute(query).fetchone() == ("date",)
