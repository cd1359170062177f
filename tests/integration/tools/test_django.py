"""Django migrates its own apps and runs the ticketing app in ticketing_site/."""

import os
import pathlib
import subprocess
import sys

SITE_DIRECTORY = pathlib.Path(__file__).parent / "ticketing_site"


def run_management_command(url, *arguments):
    environment = {
        **os.environ,
        "DATABASE_URL": url,
        "DJANGO_SETTINGS_MODULE": "settings",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    result = subprocess.run(
        [sys.executable, "-m", "django", *arguments],
        cwd=SITE_DIRECTORY,
        env=environment,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_app_runs_across_a_schema_change(database_url, connection):
    run_management_command(database_url, "migrate", "tickets", "0001")
    connection.execute("INSERT INTO tickets_event (name, sold) VALUES ('Old', 3)")
    run_management_command(database_url, "migrate")
    assert connection.execute("SELECT title, sold, settings FROM tickets_event").fetchall() == [
        ("Old", 3, {})
    ]
    run_management_command(
        database_url, "shell", "--command", "from tickets.sale import run_sale; run_sale()"
    )
    run_management_command(database_url, "flush", "--no-input")
    run_management_command(database_url, "migrate", "tickets", "zero")


def test_introspection_matches_postgresql(database_url, reference_url):
    for url in (database_url, reference_url):
        run_management_command(url, "migrate")
    assert run_management_command(database_url, "inspectdb") == run_management_command(
        reference_url, "inspectdb"
    )
