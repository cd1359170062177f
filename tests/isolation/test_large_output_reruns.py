"""A query that locks rows or calls a volatile function can run again, however large its result is."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

SEAT_COUNT = 3000
PADDING = "repeat('x', 200)"


@pytest.mark.parametrize("statements", [
    [f"SELECT sold, {PADDING} FROM seat ORDER BY id FOR UPDATE"],
    [f"SELECT sell(id), {PADDING} FROM seat ORDER BY id"],
    [f"DECLARE seats CURSOR FOR SELECT sold, {PADDING} FROM seat ORDER BY id FOR UPDATE", "FETCH ALL seats"],
], ids=["locking", "function", "first_fetch"])
def test_conflict_on_the_last_row_is_resolved(connection, database_url, statements):
    connection.execute(f"""CREATE TABLE seat (id int PRIMARY KEY, sold int DEFAULT 0);
        INSERT INTO seat SELECT generate_series(1, {SEAT_COUNT});
        CREATE FUNCTION sell(seat_id int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE old_sold int := (SELECT sold FROM seat WHERE id = seat_id);
        BEGIN UPDATE seat SET sold = old_sold + 1 WHERE id = seat_id; RETURN old_sold; END $$""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as reader:
        with psycopg.connect(database_url) as writer:
            writer.execute(f"UPDATE seat SET sold = 7 WHERE id IN ({SEAT_COUNT - 1}, {SEAT_COUNT})")
            call = executor.submit(lambda: [reader.execute(text) for text in statements][-1].fetchall())
            wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        assert [sold for sold, _ in call.result()] == [0] * (SEAT_COUNT - 2) + [7, 7]


def test_each_row_has_the_time_zone_of_its_computation(connection):
    connection.execute("""CREATE FUNCTION set_zone(text) RETURNS text LANGUAGE sql
                          AS $$SELECT set_config('timezone', $1, true)$$""")
    query = f"""SELECT set_zone(CASE WHEN id % 2 = 0 THEN 'UTC' ELSE 'Asia/Tokyo' END),
        timestamptz '2020-01-01 00:00+00', {PADDING} FROM generate_series(1, {SEAT_COUNT}) id"""
    result = connection.pgconn.exec_(query.encode())
    times = [result.get_value(index, 1) for index in range(result.ntuples)]
    assert times == [b"2020-01-01 09:00:00+09", b"2020-01-01 00:00:00+00"] * (SEAT_COUNT // 2)


@pytest.mark.parametrize("result_format", [0, 1], ids=["text", "binary"])
def test_each_row_has_the_enum_labels_of_its_computation(connection, result_format):
    connection.execute(f"""CREATE TYPE state AS ENUM ('free', 'sold');
        CREATE FUNCTION rename_last(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          IF id = {SEAT_COUNT} THEN ALTER TYPE state RENAME VALUE 'free' TO 'open'; END IF;
          RETURN {PADDING}; END $$""")
    query = f"""SELECT 'free'::state, '{{sold,NULL,free}}'::state[], ARRAY[ROW(id, 'free'::state)],
        rename_last(id) FROM generate_series(1, {SEAT_COUNT}) id"""
    result = connection.pgconn.exec_params(query.encode(), [], result_format=result_format)
    for column in range(3):
        has_old_label = [b"free" in result.get_value(index, column) for index in range(result.ntuples)]
        assert has_old_label == [True] * (SEAT_COUNT - 1) + [False]


def test_each_row_has_the_object_names_of_its_computation(connection):
    connection.execute("""CREATE SCHEMA shop; CREATE TABLE shop.seat (); CREATE TYPE shop.state AS ENUM ();
        CREATE FUNCTION set_path(text) RETURNS text LANGUAGE sql
        AS $$SELECT set_config('search_path', $1, true)$$""")
    query = f"""SELECT set_path(CASE WHEN id % 2 = 0 THEN 'public' ELSE 'shop, public' END),
        ROW('shop.seat'::regclass, 'shop.state[]'::regtype, 'int'::regtype, 7::regclass), {PADDING}
        FROM generate_series(1, {SEAT_COUNT}) id"""
    result = connection.pgconn.exec_(query.encode())
    names = [result.get_value(index, 1) for index in range(result.ntuples)]
    assert names == [b"(seat,state[],integer,7)", b"(shop.seat,shop.state[],integer,7)"] * (SEAT_COUNT // 2)


def test_notices_do_not_accumulate_in_memory(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    notice_sizes = []
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.add_notice_handler(lambda notice: notice_sizes.append(len(notice.message_primary)))
        connection.execute("""CREATE FUNCTION report() RETURNS int LANGUAGE plpgsql AS $$
            BEGIN RAISE NOTICE '%', repeat('x', 20000); RETURN 1; END $$""")
        assert connection.execute("SELECT report() FROM generate_series(1, 4000)").rowcount == 4000
    assert notice_sizes == [20000] * 4000
