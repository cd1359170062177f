"""Times write loads under an old snapshot: python3 -m tests.features.drift URL [options]."""

import argparse
import re
import subprocess

import psycopg

CLIENT_COUNT = 16
STEP_SECONDS = 10
PUSH = "insert into t (payload) values ('job');\n"
# The schema, and the pgbench script.
LOADS = {
    "queue": (
        "create table t (id bigserial primary key, payload text);"
        "insert into t (payload) select 'job' from generate_series(1, 1000)",
        PUSH + "delete from t where id = (select id from t order by id limit 1 for update skip locked);",
    ),
    "queue_with_status": (
        "create table t (id bigserial primary key, payload text, is_done bool not null default false);"
        "create index on t (id) where not is_done;"
        "insert into t (payload) select 'job' from generate_series(1, 1000)",
        PUSH + "update t set is_done = true "
               "where id = (select id from t where not is_done order by id limit 1 for update skip locked);",
    ),
    "indexed_updates": (
        "create table t (id int primary key, token text);"
        "insert into t select id, md5(id::text) from generate_series(0, 1999999) id;"
        "create index on t (token)",
        "\\set id random(0, 1999990)\n"
        "update t set token = md5(token) where id between :id and :id::int + 9;",
    ),
}


def run_step(url: str, script: str) -> float:
    """Returns the scripts per second."""
    output = subprocess.run(
        ["pgbench", "-n", "-f", "-", "-M", "prepared", "-c", str(CLIENT_COUNT), "-j", "2",
         "--max-tries", "10", "-T", str(STEP_SECONDS), url],
        input=script, stdout=subprocess.PIPE, text=True, check=True,
    ).stdout
    return float(re.findall(r"tps = ([\d.]+)", output)[0])


def describe_backlog(connection: psycopg.Connection[tuple[object, ...]]) -> str:
    try:
        [(undo_mib,)] = connection.execute("select undo_bytes >> 20 from tusker_transactions")
    except psycopg.errors.UndefinedTable:
        return ""
    return f" ({undo_mib} MiB of undo)"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tests.features.drift", description=__doc__)
    parser.add_argument("url", help="a Tusker or PostgreSQL database, whose table t is replaced")
    parser.add_argument("--loads", nargs="+", choices=list(LOADS), default=list(LOADS))
    parser.add_argument("--steps", type=int, default=4, help="under the snapshot; half as many follow")
    arguments = parser.parse_args()
    with psycopg.connect(arguments.url, autocommit=True) as connection:
        for name in arguments.loads:
            schema, script = LOADS[name]
            connection.execute(f"drop table if exists t; {schema}; analyze t")
            phases = ["before"] + ["old snapshot"] * arguments.steps + ["after"] * (arguments.steps // 2)
            with psycopg.connect(arguments.url, autocommit=True) as report:
                for previous_phase, phase in zip(["before"] + phases, phases):
                    if phase != previous_phase:
                        report.execute("commit" if phase == "after" else
                                       "begin isolation level repeatable read; select count(*) from t")
                    rate = run_step(arguments.url, script)
                    print(f"{name}, {phase}: {rate:.0f}/s{describe_backlog(connection)}", flush=True)


if __name__ == "__main__":
    main()
