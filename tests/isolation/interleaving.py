"""Runs interleavings of several sessions from the scripts in scripts/.

    == name [LEVEL...] [tusker-only]                   A case. By default at snapshot and read-committed.
    a: SQL                                             Session a runs SQL, which must succeed.
    a: SQL => 1,10 2,20                                Its rows. Also: "none", a command tag, "error 40001".
    a: SQL => waits                                    It waits for a lock, and the script goes on.
    a: ... => RESULT                                   The result of the statement that was waiting.
    a: SQL => RESULT || RESULT                         Under snapshot isolation, and under READ COMMITTED.

Every case starts with the table t (id int primary key, v int), with the rows (1, 10) and (2, 20).
"""

import concurrent.futures
import contextlib
import dataclasses
import pathlib
import time

import psycopg

LEVELS = {"snapshot": "repeatable read", "read-committed": "read committed", "serializable": "serializable"}
STEP_TIMEOUT_SECONDS = 30
INITIAL_SCHEMA = """
    drop schema if exists public cascade;
    create schema public;
    create table t (id int primary key, v int);
    insert into t values (1, 10), (2, 20)
"""


@dataclasses.dataclass
class Step:
    location: str
    session_name: str
    sql: str
    expected: str | None


@dataclasses.dataclass
class Case:
    name: str
    level: str
    is_tusker_only: bool
    steps: list[Step] = dataclasses.field(default_factory=list)


def load_cases() -> list[Case]:
    cases: list[Case] = []
    for path in sorted((pathlib.Path(__file__).parent / "scripts").glob("*.txt")):
        current_cases: list[Case] = []
        for line_number, line in enumerate(path.read_text().splitlines(), 1):
            if line.startswith("=="):
                name, *tags = line[2:].split()
                assert set(tags) <= {*LEVELS, "tusker-only"}, f"{path}:{line_number}: unknown tag"
                levels = [level for level in LEVELS if level in tags] or ["snapshot", "read-committed"]
                current_cases = [Case(f"{path.stem}-{name}-{level}", level, "tusker-only" in tags)
                                 for level in levels]
                cases += current_cases
            elif line and not line.startswith("#"):
                session_name, _, statement = line.partition(": ")
                sql, _, expectation = statement.partition(" => ")
                alternatives = expectation.split(" || ")
                for case in current_cases:
                    expected = alternatives[0 if case.level == "snapshot" else -1] or None
                    case.steps.append(Step(f"{path.name}:{line_number}", session_name, sql, expected))
    return cases


class Session:
    def __init__(self, url: str, level: str) -> None:
        self.connection = psycopg.connect(url, autocommit=True, prepare_threshold=None)
        self.connection.execute(f"set default_transaction_isolation = '{LEVELS[level]}'")
        self._executor = concurrent.futures.ThreadPoolExecutor(max_workers=1)
        self.result: concurrent.futures.Future[str] | None = None

    def start_statement(self, sql: str) -> None:
        self.result = self._executor.submit(self._execute, sql)

    def _execute(self, sql: str) -> str:
        try:
            cursor = self.connection.execute(sql)
        except psycopg.Error as error:
            return f"error {error.sqlstate} ({error})"
        if cursor.description is None:
            return cursor.statusmessage or ""
        return " ".join(",".join(map(str, row)) for row in cursor) or "none"

    def close(self) -> None:
        if self.result is not None and not self.result.done():
            self.connection.cancel()
        self._executor.shutdown()
        if not self.connection.closed:
            # Closing alone would release the locks only after the next case has started.
            self.connection.execute("rollback; select pg_advisory_unlock_all()")
        self.connection.close()


def get_step_result(monitor: psycopg.Connection[tuple[int]], session: Session, expects_wait: bool) -> str:
    assert session.result is not None
    deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
    query = f"select cardinality(pg_blocking_pids({session.connection.info.backend_pid}))"
    while not concurrent.futures.wait([session.result], timeout=0.005).done:
        if expects_wait and monitor.execute(query).fetchall()[0][0] > 0:
            return "waits"
        if time.monotonic() > deadline:
            return "error (timeout)"
    return session.result.result()


def run_case(url: str, case: Case) -> None:
    with contextlib.ExitStack() as stack:
        monitor = stack.enter_context(psycopg.connect(url, autocommit=True))
        monitor.execute(INITIAL_SCHEMA)
        sessions: dict[str, Session] = {}
        for step in case.steps:
            if step.session_name not in sessions:
                sessions[step.session_name] = Session(url, case.level)
                stack.callback(sessions[step.session_name].close)
            session = sessions[step.session_name]
            if step.sql != "...":
                session.start_statement(step.sql)
            result = get_step_result(monitor, session, expects_wait=step.expected == "waits")
            is_expected = (not result.startswith("error") if step.expected is None
                           else result.partition(" (")[0] == step.expected)
            assert is_expected, f"{step.location}: {step.sql}: expected {step.expected}, got {result}"
