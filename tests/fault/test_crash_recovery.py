"""kill -9 under load: every acknowledged commit survives, and no partial or refused transaction does."""

import contextlib
import os
import random
import signal
import threading
import time

import psycopg
import pytest

from support.cluster import wait_until

DATABASE_NAME = "bank"
ACCOUNT_COUNT = 200
CLIENT_COUNT = 8
SCHEMA = f"""
    create table accounts (id int primary key, balance bigint not null);
    create index on accounts (balance);
    create table transfers (id bigserial primary key, token text unique not null,
                            source int references accounts, destination int references accounts, amount int);
    insert into accounts select n, 0 from generate_series(1, {ACCOUNT_COUNT}) n
"""


class TransferLoad:
    """Clients that move money and reconnect after errors, and what they were told."""

    def __init__(self, url):
        self.url = url
        self.acknowledged_ids = {}  # By token.
        self.refused_tokens = set()
        self.unknown_outcomes = {}  # Transaction ids by token.
        self.sqlstates = set()
        self.crash_sqlstates = []
        self._is_stopping = threading.Event()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(SCHEMA)
        self._threads = [threading.Thread(target=self._run_client, args=[index])
                         for index in range(CLIENT_COUNT)]
        for thread in self._threads:
            thread.start()

    def _run_client(self, client_index):
        generator = random.Random(client_index)
        while not self._is_stopping.is_set():
            try:
                with contextlib.closing(psycopg.connect(self.url, connect_timeout=5)) as connection:
                    while not self._is_stopping.is_set():
                        self._transfer(connection, generator)
            except psycopg.Error as error:
                if "compute process ended" in str(error):
                    self.crash_sqlstates.append(error.sqlstate)
                else:
                    self.sqlstates.add(error.sqlstate)
                time.sleep(0.05)

    def _transfer(self, connection, generator):
        token = f"{generator.getrandbits(64):x}"
        source, destination = sorted(generator.sample(range(1, ACCOUNT_COUNT + 1), 2))
        amount = generator.randint(-100, 100)
        self.refused_tokens.add(token)
        connection.execute("update accounts set balance = balance - %s where id = %s", [amount, source])
        transfer_id, transaction_id = connection.execute(
            """insert into transfers (token, source, destination, amount) values (%s, %s, %s, %s)
               returning id, pg_current_xact_id()::text""", [token, source, destination, amount]).fetchone()
        connection.execute("update accounts set balance = balance + %s where id = %s", [amount, destination])
        try:
            connection.commit()
        except psycopg.Error as error:
            if error.sqlstate not in ("58000", "40001"):
                self.refused_tokens.remove(token)
                self.unknown_outcomes[token] = transaction_id
            raise
        self.refused_tokens.remove(token)
        self.acknowledged_ids[token] = transfer_id

    def wait_for_commits(self, commit_count=200):
        target_count = len(self.acknowledged_ids) + commit_count
        wait_until(lambda: len(self.acknowledged_ids) >= target_count, 60, f"{commit_count} more commits")

    def stop(self):
        self._is_stopping.set()
        for thread in self._threads:
            thread.join()

    def stop_and_verify(self, crash_count=0):
        self.wait_for_commits()
        self.stop()
        assert not self.sqlstates & {"23503", "23505", "40001", "40P01", "XX000"}
        assert set(self.crash_sqlstates) <= {"40001", "08007"}
        assert len(self.crash_sqlstates) <= crash_count * CLIENT_COUNT
        with psycopg.connect(self.url, autocommit=True) as connection:
            stored_ids = dict(connection.execute("select token, id from transfers").fetchall())
            assert self.acknowledged_ids.items() <= stored_ids.items()
            assert not self.refused_tokens & stored_ids.keys()
            for token, transaction_id in self.unknown_outcomes.items():
                status = connection.execute(f"select pg_xact_status('{transaction_id}')").fetchone()[0]
                assert status == ("committed" if token in stored_ids else "aborted")
            expected_balances = dict.fromkeys(range(1, ACCOUNT_COUNT + 1), 0)
            transfers = connection.execute("select source, destination, amount from transfers")
            for source, destination, amount in transfers:
                expected_balances[source] -= amount
                expected_balances[destination] += amount
            for order in ("id", "balance"):
                rows = connection.execute(f"select id, balance from accounts order by {order} limit 1000")
                assert sorted(rows) == sorted(expected_balances.items())


@pytest.fixture
def private_cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def load(private_cluster):
    running_load = TransferLoad(private_cluster.create_database(DATABASE_NAME))
    try:
        running_load.wait_for_commits()
        yield running_load
    finally:
        running_load.stop()


def test_compute_is_killed(private_cluster, load):
    for _ in range(5):
        private_cluster.signal_compute(DATABASE_NAME)
        load.wait_for_commits()
    load.stop_and_verify(crash_count=5)


def test_large_unfinished_transaction_is_invisible_after_crash(private_cluster, load):
    with contextlib.closing(psycopg.connect(load.url, autocommit=True)) as connection:
        connection.execute("create table large as select n as id, n as v from generate_series(1, 200000) n")
        connection.execute("create index on large (v)")
        connection.execute("begin; update large set v = -v; insert into large select id, 0 from large")
        load.wait_for_commits()
        private_cluster.signal_compute(DATABASE_NAME)
    load.wait_for_commits()
    with psycopg.connect(load.url, autocommit=True) as connection:
        assert connection.execute("select count(*) from large where v <= 0").fetchone() == (0,)
        assert connection.execute("update large set v = v + 1 where v = id").rowcount == 200000
    load.stop_and_verify(crash_count=1)


def test_pairs_of_storage_nodes_are_killed(private_cluster, load):
    for names in (["storage-1", "storage-2"], ["storage-3", "storage-6"], ["storage-4", "storage-5"]):
        for name in names:
            private_cluster.signal_node(name)
        load.wait_for_commits()
        private_cluster.signal_compute(DATABASE_NAME)
        load.wait_for_commits()
        for name in names:
            private_cluster.run("node", "start", name)
        load.wait_for_commits(1000)
    load.stop_and_verify(crash_count=3)


def test_every_process_is_killed(private_cluster, load):
    for _ in range(3):
        pids = [node["pid"] for node in private_cluster.get_nodes()]
        for pid in [*pids, private_cluster.get_database_status(DATABASE_NAME)["pid"]]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        private_cluster.run("up")
        load.wait_for_commits()
    load.stop_and_verify(crash_count=3)


def test_commits_are_refused_with_three_storage_nodes_down(private_cluster, load):
    with psycopg.connect(load.url, autocommit=True) as connection:
        connection.execute("create table probes (name text)")
        for name in ("storage-1", "storage-3", "storage-5"):
            private_cluster.signal_node(name)
        with pytest.raises(psycopg.Error) as first_error:
            connection.execute("insert into probes values ('unknown')")
        assert first_error.value.sqlstate in ("08007", "58000")
        acknowledged_count = len(load.acknowledged_ids)

        wait_until(lambda: "58000" in load.sqlstates)
        with pytest.raises(psycopg.Error) as later_error:
            connection.execute("insert into probes values ('refused')")
        assert later_error.value.sqlstate == "58000"
        assert connection.execute("select count(*) from probes").fetchone() == (0,)
        assert len(load.acknowledged_ids) == acknowledged_count

        private_cluster.run("node", "start", "storage-3")
        load.wait_for_commits()
        assert connection.execute("select count(*) from probes where name = 'refused'").fetchone() == (0,)
    load.stop_and_verify()
