"""Generates calls of every overload that PostgreSQL has of Tusker's functions, operators and casts."""

import dataclasses
import random

import function_samples as samples

FUNCTIONS = """
    abs acos acosh age array_agg array_append array_cat array_dims array_length array_lower array_ndims
    array_position array_positions array_prepend array_remove array_replace array_to_json array_to_string
    array_upper ascii asin asinh atan atan2 atanh avg bit_and bit_length bit_or bit_xor bool_and bool_or btrim
    cardinality cbrt ceil ceiling char_length chr concat concat_ws cos cosh cot count date_bin date_part
    date_trunc decode degrees div encode exp extract floor format format_type gcd generate_series
    generate_subscripts get_byte hashint4 hashint8 hashtext hashtextextended host initcap isfinite json_agg
    json_array_elements json_array_elements_text json_array_length json_build_array json_build_object
    json_each json_each_text json_extract_path json_extract_path_text json_object json_object_agg
    json_object_keys json_strip_nulls json_typeof jsonb_agg jsonb_array_elements jsonb_array_elements_text
    jsonb_array_length jsonb_build_array jsonb_build_object jsonb_each jsonb_each_text jsonb_extract_path
    jsonb_extract_path_text jsonb_insert jsonb_object jsonb_object_agg jsonb_object_keys jsonb_pretty
    jsonb_set jsonb_strip_nulls jsonb_typeof justify_days justify_hours justify_interval lcm left length
    like_escape ln log log10 lower lpad ltrim make_date make_interval make_time make_timestamp max md5 min
    min_scale mod num_nulls octet_length overlaps overlay pg_size_pretty position power quote_ident
    quote_literal quote_nullable radians regexp_count regexp_instr regexp_like regexp_match regexp_matches
    regexp_replace regexp_split_to_array regexp_split_to_table regexp_substr repeat replace reverse right
    round rpad rtrim scale set_byte sha256 sign sin sinh split_part sqrt starts_with stddev stddev_pop
    string_agg string_to_array string_to_table strpos substr substring sum tan tanh timezone to_char to_hex
    to_json to_jsonb to_timestamp translate trim_array trim_scale trunc unnest upper var_pop variance
    width_bucket abbrev broadcast family hostmask inet_same_family masklen netmask set_masklen sha224
    sha384 sha512 corr covar_pop covar_samp regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope
    regr_sxx regr_sxy regr_syy
""".split()
OPERATORS = """
    = <> < <= > >= + - * / % ^ @ & | # ~ << >> || |/ ~~ ~~* !~~ ~* !~ ^@ -> ->> #> #>> #- @> <@ && ? ?| ?&
    <<= >>=
""".split()

# Arguments that must come from a narrower list, by name and argument index.
ARGUMENT_VALUES = {
    **{(name, 0): samples.UNITS for name in ("extract", "date_part", "date_trunc")},
    **{(name, 1): samples.LIKE_PATTERNS for name in ("~~", "~~*", "!~~")},
    **{
        (name, 1): samples.EXPRESSIONS
        for name in FUNCTIONS + OPERATORS
        if name.startswith("regexp") or name in ("~", "~*", "!~", "substring")
    },
    **{
        (name, index): ["", "i", "g", "n", "?"]
        for name in FUNCTIONS
        if name.startswith("regexp")
        for index in range(2, 6)
    },
    ("regexp_replace", 2): ["", "-", "<\\&>", "\\2\\1", "\\\\"],
    ("regexp_replace", 3): ["", "g", "gi"],
    ("timezone", 0): samples.ZONES,
    ("date_trunc", 2): samples.ZONES,
    ("encode", 1): ["hex", "base64", "ESCAPE", "rot13"],
    ("decode", 0): ["", "YWJj", "YQ==", "YW\nI=", "00ff", "a\\001", "?"],
    ("decode", 1): ["hex", "base64", "escape"],
    ("format", 0): ["%s", "%L and %I", "%2$s %1$s %s", "|%5s|%-5s|", "100%%", "%", "%d", "%0$s"],
}
SMALL_INTEGERS = ["-2", "0", "1", "3", "7", "12"]
NEEDS_SMALL_INTEGERS = {
    "regexp_count",
    "regexp_instr",
    "regexp_replace",
    "regexp_substr",
    "repeat",
    "lpad",
    "rpad",
    "make_interval",
    "round",
    "trunc",
    "generate_series",
}
POLYMORPHIC_ELEMENTS = {"anyelement", "anynonarray", "anycompatible"}
POLYMORPHIC_ARRAYS = {"anyarray", "anycompatiblearray"}

SIGNATURE_QUERY = """
    SELECT proname, CASE prokind WHEN 'a' THEN 'aggregate' ELSE 'function' END, provariadic <> 0,
           ARRAY(SELECT typname::text FROM unnest(proargtypes::oid[]) WITH ORDINALITY u(oid, n)
                 JOIN pg_type USING (oid) ORDER BY n)
    FROM pg_proc WHERE proname = ANY(%s)
    UNION ALL
    SELECT oprname, 'operator', false, array_remove(ARRAY[l.typname::text, r.typname::text], NULL)
    FROM pg_operator LEFT JOIN pg_type l ON l.oid = oprleft JOIN pg_type r ON r.oid = oprright
    WHERE oprname = ANY(%s)
    ORDER BY 1, 4
"""


@dataclasses.dataclass(frozen=True)
class Case:
    kind: str  # function, aggregate, operator or cast.
    name: str  # Of a cast, the target type.
    types: tuple
    rows: tuple  # Of literals or None. Only an aggregate has more than one.

    def to_sql(self):
        rows = [[format_literal(*argument) for argument in zip(row, self.types)] for row in self.rows]
        if self.kind == "cast":
            return f"SELECT CAST({rows[0][0]} AS {quote_type(self.name)})"
        if self.kind == "operator":
            return f"SELECT {' '.join(rows[0][:-1])} {self.name} {rows[0][-1]}"
        if self.kind == "function":
            return f'SELECT * FROM pg_catalog."{self.name}"({", ".join(rows[0])})'
        columns = ", ".join(f"column{index + 1}" for index in range(len(self.types)))
        values = ", ".join(f"({', '.join(row)})" for row in rows)
        return f"SELECT {self.name}({columns}) FROM (VALUES {values}) AS input"


def quote_type(name):
    return '"char"' if name == "char" else name


def format_literal(text, type_name):
    literal = "NULL" if text is None else "'" + text.replace("'", "''") + "'"
    return literal if type_name == "unknown" else f"{literal}::{quote_type(type_name)}"


def is_supported(name, types):
    """False for the overloads that Tusker lacks, and for those that read the clock."""
    if not types:
        return False
    excluded = {
        ("+", "pg_lsn", "numeric"),
        ("+", "numeric", "pg_lsn"),
        ("-", "pg_lsn", "numeric"),
        ("age", "timestamp"),
        ("age", "timestamptz"),
        ("length", "bytea", "name"),
        ("like_escape", "bytea", "bytea"),
        ("timezone", "text", "timetz"),
        ("width_bucket", "anycompatible", "anycompatiblearray"),
        ("array_to_json", "anyarray", "bool"),
        ("substring", "text", "text", "text"),
        ("to_timestamp", "text", "text"),
    }
    known_types = {*samples.VALUES, "any", *POLYMORPHIC_ELEMENTS, *POLYMORPHIC_ARRAYS}
    return (name, *types) not in excluded and known_types.issuperset(types)


def choose_types(generator, declared_types, is_variadic):
    if is_variadic:
        repeated_type = "any" if declared_types[-1] == "any" else "text"
        declared_types = declared_types[:-1] + [repeated_type] * generator.randint(1, 3)
    element = generator.choice(["int4", "text", "numeric"])
    if not POLYMORPHIC_ARRAYS.intersection(declared_types) and declared_types != ["anynonarray"]:
        element = generator.choice([name for name in samples.VALUES if name != "char"])
    substitutions = {
        **dict.fromkeys(POLYMORPHIC_ELEMENTS, element),
        **dict.fromkeys(POLYMORPHIC_ARRAYS, "_" + element),
    }
    any_types = ["int4", "text", "bool", "numeric", "timestamptz"]
    return tuple(
        generator.choice(any_types) if name == "any" else substitutions.get(name, name)
        for name in declared_types
    )


def choose_literal(generator, name, types, index):
    values = samples.VALUES[types[index]]
    if types[index] == "text":
        values = ARGUMENT_VALUES.get((name, index), values)
        if name == "to_char":
            values = (
                samples.DATETIME_TEMPLATES if types[0].startswith("timestamp") else samples.NUMBER_TEMPLATES
            )
            values = ["HH24:MI:SS", "YYYY MM DD HH12 MS", "Day"] if types[0] == "interval" else values
    elif name in NEEDS_SMALL_INTEGERS and (types[index].startswith("int") or name == "generate_series"):
        bounded_values = {
            "interval": ["1 mon", "-7 days", "0", "100 hours"],
            "numeric": SMALL_INTEGERS + ["0.5"],
        }
        values = (
            samples.TIMESTAMPS[:1] + samples.TIMESTAMPS[5:8]
            if "stamp" in types[index]
            else bounded_values.get(types[index], SMALL_INTEGERS)
        )
    elif name == "to_char" or name == "format_type" and index == 1:
        values = (
            [value for value in values if value[-1].isdigit() and "e" not in value]
            if name == "to_char"
            else ["-1", "5"]
        )
    return None if generator.random() < 0.04 else generator.choice(values)


def has_known_difference(case):
    """True for the inputs under "Differences" in docs/functions.md."""
    literals = {literal for row in case.rows for literal in row}
    if case.kind == "cast":
        text = case.rows[0][0]
        is_time_of_date = (
            case.name in ("time", "time(2)") and len(text) > 6 and text[2] != ":" and text[1] != ":"
        )
        return (
            is_time_of_date
            or (case.name, text) == ("interval(1)", "9223372036854775807 us")
            or (case.types[0], case.name, text) == ("char", "bpchar", "")
        )
    overflowing_literals = {
        "age": {"infinity", "-infinity"},
        "avg": {"1e308"},
        "to_char": {"-0"},
        "width_bucket": {
            "1e15",
            "1e308",
            "9223372036854775807",
            "-9223372036854775808",
            "123456789012345678901234567890.123",
            "1e-130",
            "1e-308",
        },
        "make_interval": {"1e15", "1e308", "NaN", "Infinity", "-Infinity"},
    }
    if (case.name, case.types) == ("-", ("inet", "int8")) and "-9223372036854775808" in literals:
        return True  # PostgreSQL's negation of the offset overflows.
    return bool(literals & overflowing_literals.get(case.name, set())) or (
        case.name == "date_part" and "epoch" in literals
    )


def generate_calls(postgres, generator, count_per_signature):
    for name, kind, is_variadic, declared_types in postgres.execute(
        SIGNATURE_QUERY, (FUNCTIONS, OPERATORS)
    ).fetchall():
        for _ in range(count_per_signature if is_supported(name, declared_types) else 0):
            types = choose_types(generator, declared_types, is_variadic)
            row_count = generator.randint(1, 4) if kind == "aggregate" else 1
            rows = tuple(
                tuple(choose_literal(generator, name, types, index) for index in range(len(types)))
                for _ in range(row_count)
            )
            yield Case(kind, name, types, rows)


def generate_cases(postgres, seed, count_per_signature):
    """`postgres` is a psycopg connection to PostgreSQL, whose catalogs supply the signatures."""
    generator = random.Random(seed)
    cases = list(generate_calls(postgres, generator, count_per_signature))
    for target, spellings in samples.SPELLINGS.items():
        cases += [Case("cast", target, ("unknown",), ((text,),)) for text in spellings]
    for source, values in samples.VALUES.items():
        for target in samples.VALUES:
            if target != "timetz":  # Its offset depends on the current date.
                cases += [
                    Case("cast", target, (source,), ((generator.choice(values),),))
                    for _ in range(count_per_signature // 4 + 1)
                ]
    for name in ("to_date", "to_timestamp"):
        cases += [Case("function", name, ("text", "text"), (row,)) for row in samples.TEMPLATE_INPUTS]
    # Operands of unrelated types test the choice among overloads.
    operand_types = [name for name in samples.VALUES if name not in ("pg_lsn", "timetz")]
    for _ in range(count_per_signature * 100):
        types = (generator.choice(operand_types), generator.choice(operand_types + ["unknown"] * 5))
        cases.append(
            Case(
                "operator",
                generator.choice(["=", "<", "+", "-", "*", "/", "%", "||"]),
                types,
                ((None, None),),
            )
        )
    return [case for case in dict.fromkeys(cases) if not has_known_difference(case)]


def is_binary_comparable(case):
    """Casts cover the binary format of every type. PostgreSQL's empty int2vector has a dimension."""
    return case.kind == "cast" and case.name != "int2vector"


def run_statement(connection, statement, is_binary=False):
    """Returns the SQLSTATE, or the column types and the raw rows."""
    result = connection.pgconn.exec_params(statement.encode(), [], result_format=int(is_binary))
    if sqlstate := result.error_field(ord("C")):
        return sqlstate.decode()
    columns = range(result.nfields)
    return [result.ftype(column) for column in columns], [
        [result.get_value(row, column) for column in columns] for row in range(result.ntuples)
    ]


def list_differences(reference, connection, statements, is_binary=False):
    """Runs `statements` on both connections, and describes each one whose outcomes differ."""
    differences = []
    for statement in statements:
        expected = run_statement(reference, statement, is_binary)
        actual = run_statement(connection, statement, is_binary)
        if actual != expected:
            differences.append(f"{statement}\n  expected {expected}\n  actual   {actual}")
    return differences
