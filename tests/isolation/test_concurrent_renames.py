"""Views keep their meaning while two sessions rename the objects that they use."""

import concurrent.futures

import psycopg

ROUND_COUNT = 10
VIEW_COUNT = 200  # They mention the table's name, so its rename binds them before open_orders.


def test_view_follows_a_table_beside_a_renamed_label(database_url, connection):
    connection.execute("CREATE TYPE status AS ENUM ('label_0'); CREATE TABLE orders (status status)")
    connection.execute("INSERT INTO orders VALUES ('label_0')")
    query = f"SELECT 1 IN ({', '.join(map(str, range(200)))}) AS orders"
    connection.execute(";".join(f"CREATE VIEW other_{n} AS {query}" for n in range(VIEW_COUNT)))
    connection.execute("CREATE VIEW open_orders AS SELECT count(*) FROM orders WHERE status = 'label_0'")
    with psycopg.connect(database_url) as other, concurrent.futures.ThreadPoolExecutor(1) as executor:
        for n in range(ROUND_COUNT):
            other.execute(f"ALTER TYPE status RENAME VALUE 'label_{n}' TO 'label_{n + 1}'")
            rename = executor.submit(connection.execute, "ALTER TABLE orders RENAME TO old_orders")
            other.execute("SELECT pg_sleep(%s)", [n / 1000])  # Varies the overlap. Any order is valid.
            other.commit()
            rename.result()
            assert connection.execute("TABLE open_orders").fetchone() == (1,)
            connection.execute("ALTER TABLE old_orders RENAME TO orders")
