"""Runs a statement on one server, and compares the outcomes of two servers."""

import dataclasses
import enum
import typing

from psycopg import postgres, pq

NUMERIC_OID = 1700
FIRST_USER_OID = 16384
ARRAY_OIDS = {type_info.array_oid for type_info in postgres.types}

Row = tuple[typing.Optional[bytes], ...]


class Protocol(enum.Enum):
    SIMPLE = "simple"
    EXTENDED = "extended"
    BINARY = "binary"  # The extended protocol with binary results.


@dataclasses.dataclass
class Request:
    text: str
    protocol: Protocol = Protocol.SIMPLE
    parameters: list[typing.Optional[bytes]] = dataclasses.field(default_factory=list)
    parameter_oids: list[int] = dataclasses.field(default_factory=list)  # 0: the server infers the type.
    is_ordered: bool = False
    # Of equal numeric values such as 1.0 and 1.00, DISTINCT or max() may return either.
    ignores_numeric_scale: bool = False
    # PostgreSQL reports the typmod that is left after its planner has simplified CASE and COALESCE.
    ignores_typmods: bool = False
    # A statement that violates several constraints may report any of them.
    ignores_constraint_kind: bool = False


@dataclasses.dataclass
class Outcome:
    sqlstate: typing.Optional[str] = None
    message: str = dataclasses.field(default="", compare=False)
    command_tag: str = ""
    parameter_oids: list[int] = dataclasses.field(default_factory=list)
    column_names: list[str] = dataclasses.field(default_factory=list)
    column_types: list[tuple[int, int]] = dataclasses.field(default_factory=list)  # OID and typmod.
    rows: list[Row] = dataclasses.field(default_factory=list)


class ConnectionLostError(Exception):
    pass


def normalize_oid(oid: int) -> int:
    """Servers assign different OIDs to user-defined types."""
    return min(oid, FIRST_USER_OID)


def describe_parameters(description: pq.abc.PGresult) -> list[int]:
    return [normalize_oid(description.param_type(index)) for index in range(description.nparams)]


def strip_numeric_scale(value: typing.Optional[bytes]) -> typing.Optional[bytes]:
    return value.rstrip(b"0").rstrip(b".") if value and b"." in value else value


def clear_null_flag(array: typing.Optional[bytes]) -> typing.Optional[bytes]:
    """PostgreSQL leaves the flag of a binary array set in a slice that has no NULL."""
    return array and array[:4] + bytes(4) + array[8:]


def read_rows(result: pq.abc.PGresult, request: Request) -> list[Row]:
    columns = []
    for column in range(result.nfields):
        values = [result.get_value(row, column) for row in range(result.ntuples)]
        if request.ignores_numeric_scale and result.ftype(column) == NUMERIC_OID:
            values = [strip_numeric_scale(value) for value in values]
        if request.protocol == Protocol.BINARY and result.ftype(column) in ARRAY_OIDS:
            values = [clear_null_flag(value) for value in values]
        columns.append(values)
    rows = list(zip(*columns)) if columns else [()] * result.ntuples
    return rows if request.is_ordered else sorted(rows, key=repr)


def read_outcome(result: pq.abc.PGresult, request: Request) -> Outcome:
    if result.status == pq.ExecStatus.FATAL_ERROR:
        sqlstate = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"").decode()
        if request.ignores_constraint_kind and sqlstate.startswith("23"):
            sqlstate = "23000"
        return Outcome(sqlstate, result.error_message.decode(errors="replace").splitlines()[0])
    columns = range(result.nfields)
    typmods = [-1 if request.ignores_typmods else result.fmod(column) for column in columns]
    return Outcome(
        command_tag=(result.command_status or b"").decode(),
        column_names=[(result.fname(column) or b"").decode() for column in columns],
        column_types=[(normalize_oid(result.ftype(column)), typmods[column]) for column in columns],
        rows=read_rows(result, request),
    )


class Server:
    """One connection."""

    def __init__(self, url: str) -> None:
        self.connection = pq.PGconn.connect(url.encode())
        if self.connection.status != pq.ConnStatus.OK:
            raise ConnectionLostError(self.connection.error_message.decode())

    def close(self) -> None:
        self.connection.finish()

    def execute(self, request: Request) -> Outcome:
        outcome = self._execute_unchecked(request)
        if self.connection.status != pq.ConnStatus.OK:
            raise ConnectionLostError(f"{outcome.message}\n{request.text}\n{request.parameters}")
        return outcome

    def _execute_unchecked(self, request: Request) -> Outcome:
        if request.protocol == Protocol.SIMPLE:
            return read_outcome(self.connection.exec_(request.text.encode()), request)
        prepared = self.connection.prepare(b"", request.text.encode(), request.parameter_oids)
        if prepared.status == pq.ExecStatus.FATAL_ERROR:
            return read_outcome(prepared, request)
        description = self.connection.describe_prepared(b"")
        result_format = pq.Format.BINARY if request.protocol == Protocol.BINARY else pq.Format.TEXT
        values: list[typing.Any] = request.parameters  # psycopg's annotation omits None, which it accepts.
        result = self.connection.exec_prepared(b"", values, result_format=result_format)
        outcome = read_outcome(result, request)
        outcome.parameter_oids = describe_parameters(description)
        return outcome


@dataclasses.dataclass
class Difference:
    request: Request
    expected: Outcome
    actual: Outcome

    def get_field(self) -> str:
        """Returns the name of the first field of the outcomes that differs."""
        return next(
            field.name
            for field in dataclasses.fields(Outcome)
            if field.compare and getattr(self.expected, field.name) != getattr(self.actual, field.name)
        )

    def __str__(self) -> str:
        field = self.get_field()
        lines = [f"{self.request.text};"]
        if self.request.protocol != Protocol.SIMPLE:
            lines.append(
                f"  {self.request.protocol.value} {self.request.parameters} {self.request.parameter_oids}"
            )
        for label, own, other in (
            ("PostgreSQL", self.expected, self.actual),
            ("Tusker", self.actual, self.expected),
        ):
            value = getattr(own, field)
            if field == "rows":
                value = f"{len(value)} rows, {([row for row in value if row not in other.rows] or value)[:5]}"
            lines.append(f"  {label} {field}: {value} {own.message}"[:500])
        return "\n".join(lines)


class ServerPair:
    """A connection to each server, both in a new, empty schema."""

    def __init__(self, reference_url: str, subject_url: str, schema_name: str) -> None:
        self.reference = Server(reference_url)
        self.subject = Server(subject_url)
        self.schema_name = schema_name
        self.statement_count = 0
        self.error_count = 0  # Of statements that failed on PostgreSQL.
        for text in (
            "SET client_min_messages = error",
            "SET TIME ZONE 'UTC'",
            "SET statement_timeout = '60s'",
            f"DROP SCHEMA IF EXISTS {schema_name} CASCADE",
            f"CREATE SCHEMA {schema_name}",
            f"SET search_path = {schema_name}",
        ):
            for server in (self.reference, self.subject):
                outcome = server.execute(Request(text))
                if outcome.sqlstate is not None:
                    raise RuntimeError(f"{text}: {outcome.message}")

    def close(self) -> None:
        for server in (self.reference, self.subject):
            if server.connection.status == pq.ConnStatus.OK:
                server.execute(Request("ROLLBACK"))
                server.execute(Request(f"DROP SCHEMA {self.schema_name} CASCADE"))
            server.close()

    def compare(self, request: Request) -> typing.Optional[Difference]:
        expected = self.reference.execute(request)
        actual = self.subject.execute(request)
        self.statement_count += 1
        self.error_count += expected.sqlstate is not None
        return None if expected == actual else Difference(request, expected, actual)
