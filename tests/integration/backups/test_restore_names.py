"""`restorable` lists the times at which a restore finds the database by its name."""

from control_plane_support import create_with_row, query_value
from test_archive import IDS_SQL, insert_and_archive, list_ranges, read_restored

from support.cluster import wait_until


def test_a_listed_time_restores_the_renamed_database(start_cluster):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "source", 1)
    create_with_row(cluster, "staging", 2)
    wait_until(lambda: any(row["end_time"] != row["start_time"] for row in list_ranges(cluster, "staging")))
    start_time = list_ranges(cluster, "staging")[0]["start_time"]
    cluster.run("db", "rename", "staging", "unused")
    assert list_ranges(cluster, "unused")[0]["start_time"] == start_time

    cluster.run("db", "rename", "source", "retired")
    cluster.run("db", "rename", "unused", "source")
    assert "discards" in cluster.run("db", "resize", "source", "--archive-retention", 0, check=False).stderr
    status = cluster.get_database_status("source")
    assert all(read_restored(cluster, row["end_time"]) == [2] for row in status["restorable"])
    [own_range] = status["restorable_by_id"]
    reference = f"source.{status['id']}"
    result = cluster.run("db", "restore", reference, "--at", own_range["end_time"], "--to", "copy")
    assert own_range["start_time"] == start_time and query_value(result.stdout.strip(), IDS_SQL) == [2]

    insert_and_archive(cluster, cluster.run("db", "url", "source").stdout.strip(), 3)
    [time_range] = list_ranges(cluster)
    assert [read_restored(cluster, time_range[key]) for key in ("start_time", "end_time")] == [[2], [2, 3]]

    cluster.run("db", "drop", "source")
    insert_and_archive(cluster, create_with_row(cluster, "source", 4), 5)
    query = "SELECT count(*) FROM pg_class WHERE relname = 't'"
    start_time = list_ranges(cluster)[0]["start_time"]
    assert read_restored(cluster, start_time, lambda url: query_value(url, query)) == 0
