#!/usr/bin/python3
"""Sells every seat under plans that were cached before the sale, and compares them with fresh plans.

After each batch of sales, every statement runs under its cached plan and, with the same parameters, under a
plan that was made just then. The report gives the longest time for which the cached plan's median was above
twice the fresh one's. The exit status is 1 if that time exceeds a second, or if the two return other rows.

    bench/plan_drift.py "$(tusker db create drift --min-units 32)" --analyze
"""

import argparse
import dataclasses
import itertools
import statistics
import sys
import time
import typing

import psycopg

EVENT_COUNT = 4
SEATS_PER_CART = 4
SEATS_PER_ROW = 40
SAMPLE_COUNT = 7
MAX_SLOWDOWN = 2
MAX_SLOW_SECONDS = 1
QUERIES = {
    "cart": "SELECT id FROM drift_seats WHERE cart_id = %(cart)s AND status = 'sold' ORDER BY id",
    "claim": "SELECT id, price FROM drift_seats WHERE status = 'free' ORDER BY id LIMIT 4",
    "claim_in_event": "SELECT id, price FROM drift_seats WHERE event_id = %(event)s AND status = 'free' "
                      "ORDER BY id LIMIT 4 FOR UPDATE SKIP LOCKED",
    "cheapest_free": "SELECT price FROM drift_seats WHERE status = 'free' ORDER BY price LIMIT 4",
    "sold_in_row": "SELECT sum(price) FROM drift_seats WHERE status = 'sold' AND row_id = %(row)s",
    "free_in_row": "SELECT sum(price) FROM drift_seats WHERE status = 'free' AND row_id = %(row)s",
    "order_lines": "SELECT s.id, r.name FROM drift_seats s JOIN drift_rows r ON r.id = s.row_id "
                   "WHERE s.status = 'sold' AND r.name = 'row ' || %(row)s::int ORDER BY s.id",
}

Connection = psycopg.Connection[tuple[typing.Any, ...]]


@dataclasses.dataclass
class Statement:
    name: str
    text: str
    uses_literals: bool
    max_slow_seconds: float = 0
    max_cached_ms: float = 0
    max_fresh_ms: float = 0

    def execute(self, connection: Connection, tag: int, parameters: dict[str, int]) -> tuple[float, object]:
        """Returns the duration in ms and the rows. Each `tag` makes another entry of the plan cache."""
        text = f"SELECT * FROM ({self.text}) s{tag}"
        start_time = time.perf_counter()
        if self.uses_literals:
            rows = connection.execute(text % parameters, prepare=False).fetchall()
        else:
            # As text, because psycopg would choose the type of an integer, and so the plan, by its size.
            values = {name: str(value) for name, value in parameters.items()}
            rows = connection.execute(text, values, prepare=False).fetchall()
        return (time.perf_counter() - start_time) * 1000, rows

    def is_cached_plan_slow(self, connection: Connection, fresh_tag: int, parameters: dict[str, int]) -> bool:
        durations = []
        for _ in range(SAMPLE_COUNT):
            cached_ms, cached_rows = self.execute(connection, 0, parameters)
            fresh_ms, fresh_rows = self.execute(connection, fresh_tag, parameters)
            if cached_rows != fresh_rows:
                sys.exit(f"{self.name}: the cached plan gave {cached_rows}, and the fresh one {fresh_rows}")
            durations.append((cached_ms, fresh_ms))
        cached_ms, fresh_ms = map(statistics.median, zip(*durations))
        self.max_cached_ms = max(self.max_cached_ms, cached_ms)
        self.max_fresh_ms = max(self.max_fresh_ms, fresh_ms)
        return cached_ms > MAX_SLOWDOWN * fresh_ms

    def compare_plans(self, connection: Connection, fresh_tag: int, parameters: dict[str, int]) -> None:
        """Repeats a slow statement until it recovers, or until it has clearly missed the limit."""
        self.execute(connection, fresh_tag, parameters)
        start_time = time.monotonic()
        while self.is_cached_plan_slow(connection, fresh_tag, parameters):
            self.max_slow_seconds = max(self.max_slow_seconds, time.monotonic() - start_time)
            if self.max_slow_seconds > 2 * MAX_SLOW_SECONDS:
                break


def load_seats(connection: Connection, seat_count: int) -> None:
    """The cheapest seats have the lowest ids, and sell first."""
    connection.execute(f"""
        DROP TABLE IF EXISTS drift_seats, drift_rows;
        CREATE TABLE drift_rows (id int PRIMARY KEY, name text UNIQUE);
        CREATE TABLE drift_seats (
            id int PRIMARY KEY, event_id int, row_id int, price int, status text, cart_id int);
        INSERT INTO drift_rows SELECT n, 'row ' || n FROM generate_series(0, {seat_count // SEATS_PER_ROW}) n;
        INSERT INTO drift_seats
            SELECT n, n / {seat_count // EVENT_COUNT}, n / {SEATS_PER_ROW}, n / 100, 'free'
            FROM generate_series(0, {seat_count - 1}) n""")
    for keys in ("status", "event_id, status, id", "row_id", "price", "cart_id"):
        connection.execute(f"CREATE INDEX ON drift_seats ({keys})")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("url", help="a database in which the tables drift_seats and drift_rows are replaced")
    parser.add_argument("--seats", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=float, default=30, help="the duration of the sale")
    parser.add_argument("--analyze", action="store_true", help="run ANALYZE while all seats are free")
    arguments = parser.parse_args()
    statements = [
        Statement(*query, uses_literals) for query in QUERIES.items() for uses_literals in (False, True)
    ]
    with psycopg.connect(arguments.url, autocommit=True) as connection:
        load_seats(connection, arguments.seats)
        if arguments.analyze:
            connection.execute("ANALYZE drift_seats, drift_rows")
        start_time = time.monotonic()
        sold_count = 0
        for batch_number in itertools.count(1):
            seat_id = max(sold_count - 1, 0)
            event_id = seat_id * EVENT_COUNT // arguments.seats
            parameters = {
                "cart": seat_id // SEATS_PER_CART, "event": event_id, "row": seat_id // SEATS_PER_ROW,
            }
            for statement in statements:
                statement.compare_plans(connection, batch_number, parameters)
            elapsed_seconds = time.monotonic() - start_time
            if sold_count == arguments.seats and elapsed_seconds > arguments.seconds + 2 * MAX_SLOW_SECONDS:
                break
            end_id = min(arguments.seats, int(arguments.seats * elapsed_seconds / arguments.seconds))
            connection.execute(f"UPDATE drift_seats SET status = 'sold', cart_id = id / {SEATS_PER_CART} "
                               f"WHERE id >= {sold_count} AND id < {end_id}")
            sold_count = end_id
        connection.execute("DROP TABLE drift_seats, drift_rows")
    print(f"{batch_number} batches. Seconds above {MAX_SLOWDOWN}x; worst median in ms, cached and fresh:")
    for item in statements:
        print(f"{item.name}{' (literals)' if item.uses_literals else ''} "
              f"{item.max_slow_seconds:.2f} {item.max_cached_ms:.2f} {item.max_fresh_ms:.2f}")
    return int(any(statement.max_slow_seconds > MAX_SLOW_SECONDS for statement in statements))


if __name__ == "__main__":
    sys.exit(main())
