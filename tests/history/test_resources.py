"""The caps and the cache, on real processes: what a size allows, and what a resize keeps."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from history.check_resources import CPU_WINDOW_SECONDS, check_resources, get_cpu_fractions
from history.resource_monitor import ResourceMonitor
from history.session import Session

ROW_COUNT = 120_000  # About 130 MB.
HOT_ROW_STRIDE = 100  # Each hot row is on its own page, and together they fill a third of the smallest pool.
BUSY_QUERIES = [
    "select count(distinct md5(n::text)) from generate_series(1, 100000) n",
    "select count(*) from (select repeat(md5(n::text), 30) from generate_series(1, 20000) n order by 1) s",
    "select 1",
]


@pytest.mark.timing
def test_busy_compute_stays_within_its_caps(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    samples = []
    deadline = time.monotonic() + CPU_WINDOW_SECONDS + 2

    def run_queries(query):
        with contextlib.closing(Session(database_url, "history")) as session:
            while time.monotonic() < deadline or not any(get_cpu_fractions(samples)):
                assert time.monotonic() < deadline + 60, "the monitor has not completed a window"
                session.execute(query)

    with ResourceMonitor(database_url, lambda: cluster.get_database_status(database_name), samples):
        with ThreadPoolExecutor(2 * len(BUSY_QUERIES)) as executor:
            list(executor.map(run_queries, 2 * BUSY_QUERIES))
    assert list(check_resources(samples)) == []


@pytest.mark.timing
def test_hot_pages_stay_cached_through_resizes(cluster, database_name, database_url):
    cluster.resize_database(database_name, 16, 16)
    with contextlib.closing(Session(database_url, "history")) as session:
        def count_misses(first_id=1):
            [(earlier_count,)] = session.execute("select page_misses from tusker_status")
            session.execute("select sum((select length(padding) from items where id = n)) "
                            f"from generate_series({first_id}, {ROW_COUNT}, {HOT_ROW_STRIDE}) n")
            return session.execute("select page_misses from tusker_status")[0][0] - earlier_count

        session.execute("create table items (id int primary key, padding text); insert into items "
                        f"select n, repeat(md5(n::text), 30) from generate_series(1, {ROW_COUNT}) n")
        for _ in range(10):
            count_misses()
        miss_counts = []
        for units in (2, 64, 1, 8):
            cluster.resize_database(database_name, units, units)
            miss_counts.append(count_misses())
        # As many other pages, which were cached but not hot, show that the check can fail.
        cold_miss_count = count_misses(first_id=HOT_ROW_STRIDE // 2)
    assert max(miss_counts) <= 0.02 * ROW_COUNT / HOT_ROW_STRIDE < cold_miss_count, miss_counts
