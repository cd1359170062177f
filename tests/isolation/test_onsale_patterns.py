"""The four contended patterns of a ticket sale, at the default level: no abort, and no oversell."""

import concurrent.futures
import re
import subprocess

import psycopg
import pytest

CLIENT_COUNT = 16
TRANSACTIONS_PER_CLIENT = 25
ATTEMPT_COUNT = CLIENT_COUNT * TRANSACTIONS_PER_CLIENT


def run_clients(url, run_transaction):
    """Any error fails the test. Returns what the transactions returned."""
    def run_client(_):
        with psycopg.connect(url) as client:
            results = []
            for _ in range(TRANSACTIONS_PER_CLIENT):
                with client.transaction():
                    results.append(run_transaction(client))
            return results

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        return [result for results in executor.map(run_client, range(CLIENT_COUNT)) for result in results]


def fetch_value(connection, sql):
    return connection.execute(sql).fetchone()[0]


def test_default_level_is_snapshot_isolation(connection):
    assert fetch_value(connection, "show transaction_isolation") == "repeatable read"


def test_hot_counter(connection, database_url):
    connection.execute("""
        create table events (id int primary key, price int, quota int, sold int);
        create table tickets (id serial primary key, event_id int references events, price int);
        insert into events values (1, 50, 300, 0)""")

    def sell_ticket(client):
        price = fetch_value(client, "select price from events where id = 1")
        client.execute("insert into tickets (event_id, price) values (1, %s)", [price])
        row = client.execute("""
            update events set sold = sold + 1 where id = 1 and sold < quota returning sold""").fetchone()
        if row is None:
            client.execute("delete from tickets where id = lastval()")
        return row and row[0]

    assert sorted(filter(None, run_clients(database_url, sell_ticket))) == list(range(1, 301))
    assert fetch_value(connection, "select count(*) from tickets") == 300


def test_skip_locked_claims(connection, database_url):
    connection.execute(f"""
        create table sections (id int primary key, sold int);
        create table seats (id int primary key, section_id int references sections, status text);
        create index on seats (section_id, status, id);
        insert into sections values (1, 0);
        insert into seats select n, 1, 'free' from generate_series(1, {2 * ATTEMPT_COUNT + 100}) n""")

    def claim_seats(client):
        seat_ids = [row[0] for row in client.execute("""
            select id from seats where section_id = 1 and status = 'free' order by id limit 2
            for update skip locked""")]
        client.execute("update seats set status = 'sold' where id = any(%s)", [seat_ids])
        client.execute("update sections set sold = sold + %s where id = 1", [len(seat_ids)])
        return seat_ids

    claimed_ids = [seat_id for seat_ids in run_clients(database_url, claim_seats) for seat_id in seat_ids]
    assert len(set(claimed_ids)) == len(claimed_ids) == 2 * ATTEMPT_COUNT
    assert fetch_value(connection, "select count(*) from seats where status = 'sold'") == len(claimed_ids)
    assert fetch_value(connection, "select sold from sections") == len(claimed_ids)


@pytest.mark.parametrize("lock_statement", [
    "select pg_advisory_xact_lock(1)",
    "select pg_advisory_xact_lock(id) from events",
    "select id from events where id = 1 for update",
    "lock table tickets in exclusive mode",
])
def test_lock_count_insert(connection, database_url, lock_statement):
    connection.execute("""
        create table events (id int primary key, quota int);
        create table tickets (id serial primary key, event_id int references events);
        insert into events values (1, 100)""")

    def sell_ticket(client):
        quota = fetch_value(client, "select quota from events where id = 1")
        client.execute(lock_statement)
        if fetch_value(client, "select count(*) from tickets where event_id = 1") >= quota:
            raise psycopg.Rollback
        client.execute("insert into tickets (event_id) values (1)")

    run_clients(database_url, sell_ticket)
    assert fetch_value(connection, "select count(*) from tickets") == 100


@pytest.mark.parametrize("protocol", ["simple", "prepared"])
def test_tpcb_at_scale_one(connection, database_url, protocol):
    subprocess.run(["pgbench", "-i", "-q", "--foreign-keys", database_url], check=True, capture_output=True)
    report = subprocess.run(["pgbench", "-n", "-M", protocol, "-c", str(CLIENT_COUNT), "-j", "4", "-t", "100",
                             database_url], check=True, capture_output=True, text=True).stdout
    assert re.search(r"number of failed transactions: 0 ", report), report
    totals = connection.execute("""
        select (select sum(abalance) from pgbench_accounts), (select sum(tbalance) from pgbench_tellers),
               (select sum(bbalance) from pgbench_branches), (select sum(delta) from pgbench_history)
        """).fetchone()
    assert len(set(totals)) == 1
    assert fetch_value(connection, "select count(*) from pgbench_history") == CLIENT_COUNT * 100
