"""A load whose invariants show whether a copy of its database is a prefix of the commit order."""

import random
import threading
import time

import psycopg

from support.cluster import wait_until

WRITER_COUNT = 4


def create_accounts(url, account_count):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, padding text);
            CREATE INDEX ON accounts (balance);
            CREATE TABLE transfers (writer int, number int, payer int, payee int,
                                    PRIMARY KEY (writer, number));
            INSERT INTO accounts
              SELECT n, 0, repeat(md5(n::text), 30) FROM generate_series(1, {account_count}) n""")


def read_transfer_counts(url, account_count):
    """Checks the invariants, and returns the number of transfers of each writer."""
    with psycopg.connect(url) as connection:
        transfers = connection.execute("SELECT * FROM transfers ORDER BY writer, number").fetchall()
        balances = connection.execute("SELECT id, balance FROM accounts WHERE balance <> 0").fetchall()
        intact_sql = "SELECT count(*) FROM accounts WHERE padding = repeat(md5(id::text), 30)"
        assert connection.execute(intact_sql).fetchone() == (account_count,)
    counts = [0] * WRITER_COUNT
    expected = {}
    for writer, number, payer, payee in transfers:
        assert number == counts[writer]
        counts[writer] += 1
        expected[payer] = expected.get(payer, 0) - 1
        expected[payee] = expected.get(payee, 0) + 1
    assert dict(balances) == {account: balance for account, balance in expected.items() if balance}
    return counts


class TransferLoad:
    """Each writer numbers its transfers, and continues after a lost connection."""

    def __init__(self, url, account_count):
        self._url = url
        self._account_count = account_count
        self._is_stopping = False
        self._threads = [threading.Thread(target=self._write, args=(index,)) for index in range(WRITER_COUNT)]
        # For each writer and acknowledged transfer: its number, and the times before and after its COMMIT.
        self.commits = [[] for _ in self._threads]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopping = True
        for thread in self._threads:
            thread.join()

    def get_acknowledged_counts(self):
        return [commits[-1][0] + 1 if commits else 0 for commits in self.commits]

    def wait_for_commits(self):
        counts = self.get_acknowledged_counts()
        wait_until(lambda: all(new > old + 5 for new, old in zip(self.get_acknowledged_counts(), counts)))

    def _write(self, writer):
        while not self._is_stopping:
            try:
                with psycopg.connect(self._url) as connection:
                    while not self._is_stopping:
                        self._transfer(connection, writer)
            except (psycopg.OperationalError, psycopg.errors.UniqueViolation):
                time.sleep(0.05)

    def _transfer(self, connection, writer):
        payer, payee = random.sample(range(1 + writer, self._account_count + 1, WRITER_COUNT), 2)
        last_sql = "SELECT number + 1 FROM transfers WHERE writer = %s ORDER BY number DESC LIMIT 1"
        (number,) = connection.execute(last_sql, [writer]).fetchone() or (0,)
        connection.execute("UPDATE accounts SET balance = balance - 1 WHERE id = %s", [payer])
        connection.execute("INSERT INTO transfers VALUES (%s, %s, %s, %s)", [writer, number, payer, payee])
        connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = %s", [payee])
        start_time = time.time()
        connection.commit()
        self.commits[writer].append((number, start_time, time.time()))
