"""Random routines and triggers do the same as on PostgreSQL, also after DDL and a dump and restore.

TUSKER_ROUTINE_SEEDS sets the range of seeds, such as 0:500.
"""

import contextlib
import os
import random

import pytest

from support.clients import run_client, run_psql

from .outcome import Difference, Request, Server
from .routines import STATE_QUERIES, RoutineGenerator

SEEDS = range(*map(int, os.environ.get("TUSKER_ROUTINE_SEEDS", "0:6").split(":")))
ROUTINE_COUNT = 8
ROUND_COUNT = 8
USES_PER_ROUND = 12
SESSION_SETUP = "RESET ALL; DISCARD SEQUENCES; SET client_min_messages = error; SET app.mode = 'start'"


class RoutineRun:
    def __init__(self, reference_url: str, subject_url: str, seed: int) -> None:
        self.urls = (reference_url, subject_url)
        self.reference = Server(reference_url)
        self.subject = Server(subject_url)
        self.random = random.Random(seed)
        self.generator = RoutineGenerator(self.random)
        self.history: list[str] = []
        self.use_count = 0
        self.failed_use_count = 0

    def close(self) -> None:
        self.reference.close()
        self.subject.close()

    def fail(self, message: str) -> None:
        pytest.fail(";\n\n".join([*self.history, message]), pytrace=False)

    def compare(self, text: str) -> bool:
        """Returns whether the statement has succeeded."""
        request = Request(text, ignores_typmods=True, ignores_constraint_kind=True)
        expected, actual = self.reference.execute(request), self.subject.execute(request)
        if expected != actual:
            self.fail(str(Difference(request, expected, actual)))
        self.history.append(text)
        return expected.sqlstate is None

    def reset_sessions(self) -> None:
        """PostgreSQL's session keeps a routine's types after DDL. Tusker's stays, to expose stale caches."""
        self.reference.close()
        self.reference = Server(self.urls[0])
        self.compare(SESSION_SETUP)

    def run_uses(self) -> None:
        block_end = self.random.choice([None, None, "COMMIT", "ROLLBACK"])
        if block_end is not None:
            self.compare("BEGIN")
        for _ in range(USES_PER_ROUND):
            if block_end is not None:
                self.compare("SAVEPOINT s")
            has_succeeded = self.compare(self.generator.draw_use())
            self.use_count += 1
            self.failed_use_count += not has_succeeded
            if block_end is not None and (not has_succeeded or self.random.random() < 0.2):
                self.compare("ROLLBACK TO s")
            assert all(self.compare(query) for query in STATE_QUERIES)
        if block_end is not None:
            self.compare(block_end)

    def restore_dump(self) -> None:
        """Replaces the database of one server by Tusker's dump."""
        # PostgreSQL's own dump of a call is ambiguous too if an overload was added after it.
        for routine in self.generator.routines:
            self.compare(f"DROP FUNCTION IF EXISTS {routine.name}(int) CASCADE")
        dump = run_client("pg_dump", "--no-owner", "--no-privileges", self.urls[1])
        index = self.random.randrange(2)
        self.history.append(f"-- restored into {['PostgreSQL', 'Tusker'][index]}")
        try:
            run_psql(self.urls[index], f"DROP SCHEMA public, other CASCADE; CREATE SCHEMA public;\n{dump}")
        except RuntimeError as error:
            self.fail(str(error))

    def run(self) -> None:
        self.compare(SESSION_SETUP)
        assert all(self.compare(text) for text in self.generator.draw_setup())
        while len(self.generator.routines) < ROUTINE_COUNT:
            if not self.compare(self.generator.draw_routine()):
                self.generator.routines.pop()
        for number in range(ROUND_COUNT):
            self.run_uses()
            for text in self.generator.draw_trigger() if number % 3 == 0 else []:
                self.compare(text)
            for text in self.generator.draw_schema_change():
                self.compare(text)
            if number == ROUND_COUNT - 3:
                self.restore_dump()
            self.reset_sessions()


@pytest.mark.parametrize("seed", SEEDS)
def test_routines_agree(reference_url: str, database_url: str, seed: int) -> None:
    with contextlib.closing(RoutineRun(reference_url, database_url, seed)) as run:
        run.run()
    assert run.failed_use_count < run.use_count * 0.8, "too many generated statements fail"
