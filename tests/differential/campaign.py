"""Runs seeded random statements, or an SQL script, on both servers and collects the differences."""

import collections
import contextlib
import dataclasses
import pathlib
import random
import re
import typing

from .equality_queries import EqualityQueryGenerator
from .index_queries import IndexQueryGenerator
from .outcome import Difference, Protocol, Request, ServerPair
from .patterns import PatternGenerator
from .queries import QueryGenerator
from .scalars import generate_scalar_query
from .schema import Table, generate_schema
from .schema_changes import generate_schema_change
from .syntax import Node, change_literals, minimize_tree, render_request
from .writes import WriteGenerator

SCRIPT_DIRECTORY = pathlib.Path(__file__).parent / "scripts"
MAX_DIFFERENCES_PER_SEED = 5
QUERY_GENERATORS = [*[QueryGenerator] * 4, *[EqualityQueryGenerator] * 2, IndexQueryGenerator]


@dataclasses.dataclass
class Report:
    statement_count: int = 0
    error_count: int = 0  # Of statements that fail on PostgreSQL.
    generated_count: int = 0  # Random queries, writes and schema changes, without the statements around them.
    differences: list[str] = dataclasses.field(default_factory=list)


def get_symptom(difference: Difference) -> tuple[typing.Optional[str], ...]:
    return difference.get_field(), difference.expected.sqlstate, difference.actual.sqlstate


def is_reference_limitation(difference: Difference) -> bool:
    # PostgreSQL cannot plan a FULL JOIN whose equality it has simplified away.
    return difference.expected.message.startswith("ERROR:  FULL JOIN is only supported")


class SeedRun:
    """One schema and its statements. The seed alone determines them."""

    def __init__(self, servers: ServerPair, seed: int) -> None:
        self.servers = servers
        self.random = random.Random(seed)
        self.tables: list[Table] = []
        self.views: list[Table] = []
        self.patterns = PatternGenerator(random.Random(seed))
        self.generated_count = 0
        self.recent_reads: collections.deque[tuple[Node, Request]] = collections.deque(maxlen=8)
        self.differences: list[Difference] = []

    def check_text(self, text: str) -> bool:
        request = Request(text, ignores_numeric_scale=True, ignores_constraint_kind=True)
        difference = self.servers.compare(request)
        if difference is not None:
            self.differences.append(difference)
        return difference is None

    def check_tables(self, last_change: str, includes_indexes: bool = True) -> bool:
        """Compares the rows of every table, and the entries of every index."""
        scans = [f"SELECT * FROM {table.name}" for table in self.tables]
        if includes_indexes:
            scans += [index.format_scan(table.name) for table in self.tables for index in table.indexes]
        return all(self.check_text(f"{scan} /* after: {last_change} */") for scan in scans)

    def check_read(self, root: Node, template: Request) -> None:
        difference = self.servers.compare(render_request(root, template))
        if difference is None or is_reference_limitation(difference):
            return
        smallest: Difference = difference

        def still_differs() -> bool:
            nonlocal smallest
            candidate = self.servers.compare(render_request(root, template))
            if candidate is None or get_symptom(candidate) != get_symptom(smallest):
                return False
            smallest = candidate
            return True

        minimize_tree(root, still_differs)
        self.differences.append(smallest)

    def run_read(self) -> None:
        self.generated_count += 1
        if self.generated_count % 10 == 0:
            self.check_text(self.patterns.generate_statement())
        if self.random.random() < 0.3:
            root = generate_scalar_query(self.random)
            template = Request("", self.random.choice(list(Protocol)), is_ordered=True)
        else:
            generator_type = self.random.choice(QUERY_GENERATORS)
            root, is_ordered = generator_type(self.random, self.tables + self.views).generate_statement()
            protocol = self.random.choice([Protocol.SIMPLE, Protocol.SIMPLE, Protocol.EXTENDED])
            template = Request("", protocol, is_ordered=is_ordered)
            template.ignores_numeric_scale = template.ignores_typmods = True
            self.recent_reads.append((root, template))
        literal_random = random.Random(self.random.random())
        difference_count = len(self.differences)
        self.check_read(root, template)
        if literal_random.random() < 0.4 and len(self.differences) == difference_count:
            change_literals(root, literal_random)
            self.check_read(root, template)

    def run_writes(self) -> bool:
        """Returns whether the two databases are still equal."""
        block_end = self.random.choice([None, None, "COMMIT", "ROLLBACK"])
        if block_end is not None:
            self.check_text("BEGIN")
        for _ in range(1 if block_end is None else self.random.randint(1, 4)):
            if block_end is not None:
                self.check_text("SAVEPOINT s")
            self.generated_count += 1
            generator = WriteGenerator(self.random, self.tables)
            protocol = self.random.choice([Protocol.SIMPLE, Protocol.EXTENDED])
            template = Request("", protocol, ignores_constraint_kind=True)
            template.ignores_numeric_scale = template.ignores_typmods = True
            request = render_request(generator.generate_write(), template)
            error_count = self.servers.error_count
            difference = self.servers.compare(request)
            if difference is not None:
                if not is_reference_limitation(difference):
                    self.differences.append(difference)
                return False
            is_undone = self.random.random() < 0.2
            if block_end is not None and (is_undone or self.servers.error_count > error_count):
                self.check_text("ROLLBACK TO s")
            if not self.check_tables(f"{request.text} {request.parameters}"):
                return False
        return block_end is None or self.check_text(block_end)

    def run_schema_change(self) -> bool:
        """Repeats recent queries afterwards, because their plans may be cached."""
        self.generated_count += 1
        text, update_model = generate_schema_change(self.random, self.tables, self.views)
        is_undone = self.random.random() < 0.25
        self.check_text("BEGIN")
        error_count = self.servers.error_count
        if not self.check_text(text):
            return False
        if self.servers.error_count == error_count:
            # The scan of an index that was just dropped with its column would abort the transaction.
            if not self.check_tables(text, includes_indexes=False):
                return False
            if not is_undone:
                update_model()
        self.check_text("ROLLBACK" if is_undone else "COMMIT")
        for root, template in self.recent_reads:
            self.check_read(root, template)
        return self.check_tables(text)

    def run(self, statement_count: int) -> None:
        self.tables, statements = generate_schema(self.random)
        if not all(self.check_text(text) for text in statements):
            return
        while self.generated_count < statement_count and len(self.differences) < MAX_DIFFERENCES_PER_SEED:
            if self.random.random() >= 0.08:
                self.run_read()
            elif not (self.run_writes() if self.random.random() < 0.85 else self.run_schema_change()):
                return


def run_seed(reference_url: str, subject_url: str, seed: int, statement_count: int) -> Report:
    with contextlib.closing(ServerPair(reference_url, subject_url, f"seed_{seed}")) as servers:
        run = SeedRun(servers, seed)
        run.run(statement_count)
        differences = [f"-- seed {seed}\n{difference}" for difference in run.differences]
        return Report(servers.statement_count, servers.error_count, run.generated_count, differences)


def read_script(path: pathlib.Path) -> typing.Iterator[str]:
    """A statement ends with a semicolon at the end of a line, outside $$ quotes."""
    text = re.sub(r"^--.*\n", "", path.read_text(encoding="utf-8"), flags=re.MULTILINE)
    statements = re.findall(r"((?:\$\$.*?\$\$|.)*?)(?:;\n|\Z)", text, flags=re.DOTALL)
    return (statement.strip() for statement in statements if statement.strip())


def make_script_request(text: str, protocol: Protocol) -> Request:
    """The comment /* bind: a | b */ gives values for parameters whose types the server infers."""
    outer_text = text
    while re.search(r"\([^()]*\)", outer_text):
        outer_text = re.sub(r"\([^()]*\)", "", outer_text)
    request = Request(text, protocol, is_ordered="ORDER BY" in outer_text or text.startswith("FETCH"))
    if match := re.search(r"/\* bind: (.*) \*/", text):
        request.protocol = Protocol.EXTENDED
        request.parameters = [None if value == "NULL" else value.encode() for value in match[1].split(" | ")]
    return request


def run_script(reference_url: str, subject_url: str, path: pathlib.Path, protocol: Protocol) -> Report:
    with contextlib.closing(ServerPair(reference_url, subject_url, f"script_{path.stem}")) as servers:
        outcomes = [servers.compare(make_script_request(text, protocol)) for text in read_script(path)]
        differences = [f"-- {path.name}\n{difference}" for difference in outcomes if difference is not None]
        return Report(servers.statement_count, servers.error_count, differences=differences)
