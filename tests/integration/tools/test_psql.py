"""psql's describing commands print what they print for PostgreSQL."""

import pathlib

import psycopg.conninfo
import pytest

from support.clients import run_psql

SCHEMA = (pathlib.Path(__file__).parent / "ticketing_schema.sql").read_text(encoding="utf-8")


@pytest.fixture(scope="module")
def urls(module_database_url, postgresql):
    """Of Tusker and of PostgreSQL, with the same schema."""
    both_urls = module_database_url, postgresql.create_database()
    for url in both_urls:
        run_psql(url, SCHEMA)
    return both_urls


def describe(url, command):
    owner = psycopg.conninfo.conninfo_to_dict(url)["user"]
    lines = run_psql(url, command, "--no-align").splitlines()
    return [["OWNER" if field == owner else field for field in line.split("|")] for line in lines]


@pytest.mark.parametrize(
    "command",
    [
        r"\d",
        r"\dt",
        r"\dt billing.*",
        r"\di",
        r"\dv",
        r"\ds",
        r"\dT",
        r"\df",
        r"\d event",
        r"\d seat",
        r"\d+ seat",
        r"\d audit_log",
        r"\d event_title",
        r"\d seat_free",
        r"\d availability",
        r"\d event_id_seq",
        r"\dn billing",
    ],
)
def test_description_matches_postgresql(urls, command):
    assert describe(urls[0], command) == describe(urls[1], command)


@pytest.mark.parametrize(
    "command, expected_text",
    [
        (r"\l", "UTF8"),
        (r"\l+", "pg_default"),
        (r"\dt+", "What's on"),
        (r"\di+", "For claims"),
        (r"\dT+", "held"),
        (r"\d+ sold_out", "free_count = 0"),
        (r"\d billing.invoice", "generated always as identity"),
        (r"\dp", "audit_log"),
        (r"\du", "Role name"),
        (r"\dx", "plpgsql"),
        (r"\d pg_class", "relname"),
        (r"\sv sold_out", "CREATE OR REPLACE VIEW"),
    ],
)
def test_description_contains(urls, command, expected_text):
    assert expected_text in run_psql(urls[0], command)
