"""Commits under a deferrable constraint wait only for a commit that conflicts with them."""

import concurrent.futures
import random
import threading

import psycopg
import pytest

CONSTRAINTS = {"unique": "UNIQUE (span) DEFERRABLE INITIALLY DEFERRED",
               "exclusion": "EXCLUDE USING gist (span WITH &&) DEFERRABLE INITIALLY DEFERRED"}
INSERT = "INSERT INTO booking SELECT int4range(n, n + 1) FROM generate_series({}, {}) n"


@pytest.fixture(params=CONSTRAINTS)
def constraint_kind(request, connection):
    connection.execute(f"CREATE TABLE booking (span int4range, {CONSTRAINTS[request.param]})")
    return request.param


def try_commit(connection):
    try:
        connection.commit()
    except (psycopg.errors.UniqueViolation, psycopg.errors.ExclusionViolation):
        return False
    return True


def test_bulk_commit_blocks_no_other_key(connection, database_url, constraint_kind):
    connection.execute("SET lock_timeout = 1")
    with psycopg.connect(database_url) as loader, concurrent.futures.ThreadPoolExecutor() as pool:
        loader.execute(INSERT.format(-100_000, -1))
        commit = pool.submit(loader.commit)
        count = 0
        while count == 0 or not commit.done():
            count += connection.execute(INSERT.format(count, count)).rowcount
        commit.result()
    assert connection.execute("SELECT count(*) FROM booking").fetchone() == (100_000 + count,)


def test_one_of_several_conflicting_commits_succeeds(connection, database_url, constraint_kind):
    writer_count, round_count = 4, 25
    barrier = threading.Barrier(writer_count, timeout=60)

    def run_writer(seed):
        generator = random.Random(seed)
        outcomes = []
        with psycopg.connect(database_url) as writer:
            writer.execute("SET default_transaction_isolation = 'read committed'")
            writer.commit()
            for start in range(0, round_count * 10_000, 10_000):
                own_start = start + 1000 * (seed + 1)
                width = 1 if constraint_kind == "unique" else seed + 1
                inserts = [INSERT.format(own_start, own_start + generator.randrange(900)),
                           f"INSERT INTO booking VALUES ('[{start + 10 - width},{start + 10})')"]
                writer.execute("; ".join(generator.sample(inserts, 2)))
                barrier.wait()
                outcomes.append(try_commit(writer))
        return outcomes

    with concurrent.futures.ThreadPoolExecutor(writer_count) as pool:
        outcomes = list(pool.map(run_writer, range(writer_count)))
    assert [sum(round_outcomes) for round_outcomes in zip(*outcomes)] == [1] * round_count
    assert connection.execute("SELECT * FROM tusker_check('booking')").fetchall() == []
