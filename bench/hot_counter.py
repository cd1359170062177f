#!/usr/bin/python3
"""Increments one bounded counter from interactive transactions with pgbench, until it sells out or time ends.

    tusker up --round-trip-ms client=5
    bench/hot_counter.py "$(tusker db create counter --min-units 64)" --clients 600
"""

import argparse
import re
import subprocess
import sys

import psycopg

# Three round trips. The row is locked, or the increment pending, for the last one.
SCRIPT = """
begin;
update hot_counter set sold = sold + 1 where id = 1 and sold < capacity;
commit;
"""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("url", help="of a database whose table hot_counter is replaced")
    parser.add_argument("--clients", type=int, default=600)
    parser.add_argument("--seconds", type=int, default=15, help="including the logins")
    parser.add_argument("--capacity", type=int, default=2**31 - 1)
    parser.add_argument("--undeclared", action="store_true", help="use an ordinary column")
    arguments = parser.parse_args()
    with psycopg.connect(arguments.url, autocommit=True) as connection:
        connection.execute(f"""
            drop table if exists hot_counter;
            create table hot_counter (id int primary key, sold int, capacity int);
            alter table hot_counter alter sold set (counter = {not arguments.undeclared});
            insert into hot_counter values (1, 0, {arguments.capacity})""")
        output = subprocess.run(
            ["pgbench", "--no-vacuum", "--protocol=prepared", "--file=-", f"--client={arguments.clients}",
             f"--jobs={min(arguments.clients, 40)}", f"--time={arguments.seconds}", arguments.url],
            input=SCRIPT, stdout=subprocess.PIPE, text=True, check=True).stdout
        [(sold_count,)] = connection.execute("select sold from hot_counter")
    if "tps =" not in output:
        sys.exit(f"the logins took all of --seconds={arguments.seconds}")
    transaction_count, latency_ms, rate = (
        float(re.findall(f"{label} ([0-9.]+)", output)[0]) for label in ("processed:", "average =", "tps ="))
    expected_count = min(int(transaction_count), arguments.capacity)
    print(f"{rate:.0f} transactions/s, mean latency {latency_ms:.1f} ms, "
          f"sold {sold_count}, expected {expected_count}")
    return int(sold_count != expected_count)


if __name__ == "__main__":
    sys.exit(main())
