"""The main job at small scale, as scripts/demo.sh runs it."""

import contextlib
import json
import subprocess

import pytest

SHORT_RUN = "--variant peak-only --rate 1500 --sessions 60 --ramp-seconds 2 --peak-seconds 3".split()
SHORT_PRESALE = (
    "--variant waves --hot-mib 48 --rate 1000 --sessions 40 --peak-seconds 3 --pauses 1,2 --time-scale 0.05"
).split()
STYLES_BY_SCHEMA = [["pipelined", "functions", "orm-literals", "orm-unnamed"], ["surrogate-keys"]]


@pytest.mark.timing
@pytest.mark.heavy
def test_small_onsale_grows_shrinks_and_answers_correctly(cluster, tmp_path):
    report = cluster.run_json("bench", "onsale", "--report", tmp_path / "onsale.html")
    assert len(report["checks"]) >= 8 and all(check["passed"] for check in report["checks"])
    figures = report["figures"]
    assert figures["sessions_that_took_part"] == 1000
    assert figures["max_units"] > 2 >= figures["final_units"]
    assert "<svg" in (tmp_path / "onsale.html").read_text()


def test_onsale_from_three_client_machines_merges_their_records(cluster, database_url):
    join_command = cluster.make_command("bench", "join", "--url", database_url, "--json")
    with contextlib.ExitStack() as stack:
        followers = [
            stack.enter_context(subprocess.Popen(join_command, stdout=subprocess.PIPE)) for _ in range(2)
        ]
        for follower in followers:
            stack.callback(follower.kill)
        report = cluster.run_json(
            "bench", "onsale", "--url", database_url, "--machines", 3, "--counter", *SHORT_RUN
        )
        shares = [json.loads(follower.communicate(timeout=60)[0])["figures"] for follower in followers]
    assert all(check["passed"] for check in report["checks"])
    figures = report["figures"]
    assert figures["max_sessions"] == 60 and [share["max_sessions"] for share in shares] == [20, 20]
    assert figures["writes"]["count"] == figures["whole_hold"]["count"] + figures["whole_checkout"]["count"]
    assert figures["writes"]["count"] > sum(share["writes"]["count"] for share in shares) > 0
    assert figures["idle_floor"]["checkout_ms"] > figures["idle_floor"]["round_trip_ms"] > 0


def test_presale_reports_each_wave_and_ends_its_schedule(cluster):
    report = cluster.run_json("bench", "onsale", "--database", "presale", *SHORT_PRESALE)
    assert len(report["checks"]) >= 8 and all(check["passed"] for check in report["checks"])
    figures = report["figures"]
    waves = figures["waves"]
    assert [wave["pause_seconds"] for wave in waves] == [1, 1, 2]
    assert waves[0]["pool_mib_before"] >= 48 * 0.85
    assert figures["unit_seconds_with_tail"] > figures["unit_seconds_until_last_wave_ends"] > 0
    assert not cluster.run_json("db", "schedules", "presale")["schedules"]


def test_presale_runs_on_a_url_from_two_client_machines(cluster, database_url):
    join_command = cluster.make_command("bench", "join", "--url", database_url, "--json")
    flags = ["--url", database_url, "--machines", 2, *SHORT_PRESALE]
    with subprocess.Popen(join_command, stdout=subprocess.PIPE) as follower:
        try:
            report = cluster.run_json("bench", "onsale", *flags)
            share = json.loads(follower.communicate(timeout=60)[0])["figures"]
        finally:
            follower.kill()
    assert all(check["passed"] for check in report["checks"])
    assert len(report["figures"]["waves"]) == 3
    assert report["figures"]["reads"]["count"] > share["reads"]["count"] > 0


@pytest.mark.parametrize("styles", STYLES_BY_SCHEMA)
def test_each_style_passes_the_checks(cluster, database_url, styles):
    for style in styles:
        report = cluster.run_json("bench", "onsale", "--url", database_url, "--style", style, *SHORT_RUN)
        assert len(report["checks"]) >= 8 and all(check["passed"] for check in report["checks"]), style
