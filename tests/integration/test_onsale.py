"""The main job at small scale, as scripts/demo.sh runs it."""


def test_small_onsale_grows_shrinks_and_answers_correctly(cluster, tmp_path):
    report = cluster.run_json("bench", "onsale", "--report", tmp_path / "onsale.html")
    assert len(report["checks"]) >= 8 and all(check["passed"] for check in report["checks"])
    figures = report["figures"]
    assert figures["sessions_that_took_part"] == 1000
    assert figures["max_units"] > 2 >= figures["final_units"]
    assert "<svg" in (tmp_path / "onsale.html").read_text()
