#!/usr/bin/python3
"""Runs a SmallBank mix with pgbench at one isolation level, on Tusker or PostgreSQL, and checks the balances.

    bench/small_bank.py "$(tusker db create bank --min-units 32)" --isolation serializable --skew 1.1

Withdrawals from a customer's two accounts form a write skew, so only SERIALIZABLE prevents overdrafts.
"""

import argparse
import pathlib
import re
import subprocess
import sys
import tempfile

import psycopg

INITIAL_BALANCE = 100
READ_TOTAL = """select (select balance from savings where id = :a)
  + (select balance from checking where id = :a) as total \\gset
"""


def format_change(table: str, amount: str) -> str:
    return f"""update {table} set balance = balance + {amount} where id = :a;
insert into ledger values ({amount});
"""


def format_withdrawal(table: str) -> str:
    return f"{READ_TOTAL}\\if :total >= :amount\n{format_change(table, '-1 * :amount')}\\endif\n"


# Each has the same weight.
TRANSACTIONS = {
    "balance": READ_TOTAL,
    "deposit": format_change("checking", ":amount"),
    "withdraw_savings": format_withdrawal("savings"),
    "write_check": format_withdrawal("checking"),
    "send_payment": READ_TOTAL + """\\if :total >= :amount
update checking set balance = balance + case id when :a then -1 else 1 end * :amount
  where id in (:a, :b) and :a::int <> :b::int;
\\endif
""",
}


def run_pgbench(arguments: argparse.Namespace) -> str:
    count = arguments.customers
    customer = f"random_zipfian(1, {count}, {arguments.skew})" if arguments.skew else f"random(1, {count})"
    prologue = f"\\set a {customer}\n\\set b {customer}\n\\set amount random(1, {INITIAL_BALANCE})\n"
    with tempfile.TemporaryDirectory() as directory:
        paths = [pathlib.Path(directory, name) for name in TRANSACTIONS]
        for path, body in zip(paths, TRANSACTIONS.values()):
            path.write_text(f"{prologue}begin isolation level {arguments.isolation};\n{body}commit;\n")
        return subprocess.run(
            ["pgbench", "--no-vacuum", "--protocol=prepared", "--max-tries=1000", "--jobs=4",
             f"--client={arguments.clients}", f"--time={arguments.seconds}",
             *(f"--file={path}" for path in paths), arguments.url],
            stdout=subprocess.PIPE, text=True, check=True).stdout


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("url", help="of a database whose tables savings, checking and ledger are replaced")
    parser.add_argument("--isolation", choices=("serializable", "repeatable read"), default="serializable")
    parser.add_argument("--customers", type=int, default=100_000)
    parser.add_argument("--skew", type=float, default=0, help="a Zipf exponent above 1, or 0 for uniform")
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=10)
    arguments = parser.parse_args()
    with psycopg.connect(arguments.url, autocommit=True) as connection:
        connection.execute("drop table if exists savings, checking, ledger; create table ledger (amount int)")
        for table in ("savings", "checking"):
            connection.execute(f"""
                create table {table} (id int primary key, balance bigint);
                insert into {table} select generate_series(1, {arguments.customers}), {INITIAL_BALANCE};
                analyze {table}""")
        output = run_pgbench(arguments)
        [(total, overdraft_count)] = connection.execute("""
            select sum(s.balance + c.balance) - (select sum(amount) from ledger),
              count(*) filter (where s.balance + c.balance < 0) from savings s join checking c using (id)""")
    transaction_count, retry_count, failure_count, rate = (
        float(re.findall(f"{label} ([0-9.]+)", output)[0])
        for label in ("processed:", "total number of retries:", "failed transactions:", "tps ="))
    expected_total = 2 * INITIAL_BALANCE * arguments.customers
    print(f"{rate:.0f} transactions/s, {retry_count / transaction_count:.4f} retries for each, "
          f"{failure_count:.0f} failed, {overdraft_count} overdrafts, "
          f"total {total}, expected {expected_total}")
    return int(total != expected_total or (arguments.isolation == "serializable" and overdraft_count != 0))


if __name__ == "__main__":
    sys.exit(main())
