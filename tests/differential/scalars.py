"""Single operations on extreme values. With one operation in a statement, its error is defined too."""

import random
import typing

from .syntax import Literal, Node, make_node

VALUES: dict[str, list[str]] = {
    "int2": ["0", "1", "-1", "7", "32767", "-32768"],
    "int4": ["0", "1", "-1", "2", "3", "-3", "10", "46341", "2147483647", "-2147483648"],
    "int8": ["0", "1", "-1", "5", "2147483648", "9223372036854775807", "-9223372036854775808"],
    "numeric": [
        "0", "0.00", "1", "-1", "0.5", "-0.5", "1.5", "2.5", "2.675", "-7.125", "1000", "0.000001", "99.995",
        "2147483647.5", "9223372036854775807", "123456789012345678901234567890.123456789", "NaN", "Infinity",
    ],
    "float4": ["0", "1", "-1.5", "0.1", "2.5", "16777216", "3e38", "1e-38", "NaN", "Infinity"],
    "float8": ["0", "-0", "1", "-1.5", "0.1", "2.5", "3.5", "1e15", "1e308", "1e-308", "NaN", "-Infinity"],
    "text": [
        "", " ", "a", "abc", "ABC", " ab ", "a,b,,c", "a%", "_b_", "it's", "\\", "é", "Éa", "日本語",
        "12", "-1.5",
        " 7 ", "t", "2024-02-29", "1 day", "{1,2}",
    ],
    "varchar": ["", "abc", "abc  ", "é"],
    "bool": ["true", "false"],
    "bytea": ["", "\\x00", "\\xff00", "abc"],
    "uuid": ["00000000-0000-0000-0000-000000000000", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"],
    "date": [
        "2000-01-01", "1999-12-31", "2024-02-29", "2023-01-31", "0001-01-01", "0044-03-15 BC", "infinity",
    ],
    "time": ["00:00", "12:34:56.789", "23:59:59.999999", "24:00"],
    "timestamp": [
        "2000-01-01", "1969-12-31 23:59:59.999999", "2024-02-29 12:34:56.5", "2024-03-31 02:30",
        "2024-10-27 02:30", "2023-01-31 23:00", "infinity", "-infinity",
    ],
    "timestamptz": ["2000-01-01 00:00+00", "2024-03-31 00:59:59+00", "2024-11-03 01:30-04", "infinity"],
    "interval": [
        "0", "1 day", "24 hours", "1 mon", "-1 year 2 mons -3 days 04:05:06.7", "1.5 seconds", "100 hours",
    ],
    "int4[]": ["{}", "{1}", "{3,1,2}", "{1,NULL}", "{{1,2},{3,4}}", "[0:1]={5,6}"],
    "text[]": ["{}", "{a}", "{a,b}", '{"a b","",NULL,"NULL",é}', "{0}"],
    "jsonb": [
        "null", "true", "1.50", '"a"', '"\\u00e9\\n"', "[]", '[1, "a", null, [2]]', "{}",
        '{"b": 1, "a": {"b": [1, 2]}, "aa": null}',
    ],
}
# Stand-ins for several types, and small pools for arguments that select a behavior.
GROUPS = {
    "integer": ["int2", "int4", "int8"],
    "exact": ["int2", "int4", "int8", "numeric", "numeric"],
    "number": ["int2", "int4", "int8", "numeric", "numeric", "float4", "float8"],
    "string": ["text", "text", "text", "varchar"],
    "moment": ["date", "timestamp", "timestamptz"],
    "array": ["int4[]", "text[]"],
    "any": list(VALUES),
}
POOLS = {
    "finite": ("timestamp", VALUES["timestamp"][:-2]),  # PostgreSQL 15's age() of infinity is meaningless.
    "count": ("int4", ["-2", "-1", "0", "1", "2", "3", "5"]),
    "unit": ("text", ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "milliseconds"]),
    "field": ("text", ["year", "month", "day", "dow", "doy", "week", "isoyear", "hour", "second", "epoch"]),
    "zone": ("text", ["UTC", "Europe/Berlin", "America/New_York", "Asia/Kolkata", "nowhere"]),
    "regex": ("text", ["a", "^a.*c$", "[a-c]+", "(b)(c)?", "\\d+", "", "é|,"]),
    "date_format": ("text", ["YYYY-MM-DD", "HH24:MI:SS.MS", "Mon DD, HH12 AM", "FMDay, FMMonth", "IYYY-IW"]),
}
CAST_TARGETS = [*VALUES, "numeric(4,2)", "numeric(3)", "varchar(2)", "char(3)", "timestamp(0)", "json"]

# The templates of each line, which are separated by semicolons, take the same arguments.
OPERATIONS = [
    ("number number", "% + %; % - %; % * %; % / %; % = %; % < %; % >= %; GREATEST(%, %); NULLIF(%, %)"),
    ("exact exact", "% ~~ %; mod(%, %); COALESCE(%, %)"),
    ("integer integer", "% & %; % | %; % # %"),
    ("number", "- %; abs(%); ceil(%); floor(%); round(%); trunc(%); sign(%); sqrt(%); ln(%)"),
    ("numeric count", "round(%, %); trunc(%, %); power(%, %)"),
    ("float8 count", "power(%, %)"),
    ("string", "length(%); octet_length(%); lower(%); upper(%); initcap(%); trim(%); ltrim(%); rtrim(%)"),
    ("string", "reverse(%); md5(%); ascii(%); quote_ident(%); quote_literal(%); hashtext(%)"),
    ("string string", "% || %; % < %; % = %; % ILIKE %; strpos(%, %); btrim(%, %); starts_with(%, %)"),
    ("string string", "% LIKE %; string_to_array(%, %); %::char(4) = %; replace(%, %, 'x')"),
    ("string count",
        "left(%, %); right(%, %); repeat(%, %); substr(%, %); lpad(%, %); split_part(%, ',', %)"),
    ("string count count", "substring(% FROM % FOR %); overlay(% PLACING 'é' FROM % FOR %)"),
    ("string regex",
        "% ~ %; % !~* %; regexp_replace(%, %, 'x', 'g'); regexp_match(%, %); substring(% FROM %)"),
    ("bytea", "length(%); encode(%, 'hex'); encode(%, 'base64'); sha256(%); md5(%)"),
    ("moment interval", "% + %; % - %"),
    ("moment moment", "% - %; % < %; % = %"),
    ("finite finite", "age(%, %)"),
    ("date int4", "% + %; % - %"),
    ("date time", "% + %"),
    ("time interval", "% + %; % - %"),
    ("interval interval", "% + %; % - %; % = %; % < %"),
    ("interval count", "% * %; % / %"),
    ("interval", "- %; justify_interval(%); extract(epoch FROM %); extract(hour FROM %)"),
    ("unit moment", "date_trunc(%, %)"),
    ("field moment", "date_part(%, %); pg_catalog.extract(%, %)"),
    ("moment zone", "% AT TIME ZONE %"),
    ("moment date_format", "to_char(%, %)"),
    ("count count count", "make_date(2024 + %, %, %); make_interval(days => %, mins => %, secs => %)"),
    ("array", "cardinality(%); array_length(%, 1); array_dims(%); array_to_string(%, ',', '*'); unnest(%)"),
    ("array array", "% || %; % = %; % < %; % @> %; % && %"),
    ("array count", "(%)[%]; (%)[%:]; array_upper(%, %)"),
    ("int4[] count", "array_append(%, %); array_remove(%, %); array_position(%, %)"),
    ("count int4[]", "% = ANY (%); % < ALL (%)"),
    ("jsonb", "jsonb_typeof(%); jsonb_array_length(%); jsonb_array_elements(%); jsonb_object_keys(%)"),
    ("jsonb", "jsonb_strip_nulls(%); jsonb_pretty(%); %::json -> 'a'; %::json ->> 1"),
    ("jsonb jsonb", "% || %; % @> %; % = %; % < %; jsonb_set(%, '{a}', %)"),
    ("jsonb text", "% -> %; % ->> %; % ? %; % - %"),
    ("jsonb count", "% -> %; % ->> %; % - %"),
    ("jsonb text[]", "% #> %; % #>> %; % ?| %; % ?& %"),
    ("any", "%; to_jsonb(%); to_json(%); ARRAY[%]; ROW(%, 1)::text; concat(%, 'x'); format('~~L', %)"),
    ("any any", "% = %; % + %; % || %; COALESCE(%, %); json_build_object('a', %, 'b', %)"),
]
TEMPLATES = [(template, arguments.split()) for arguments, line in OPERATIONS for template in line.split("; ")]


def generate_argument(generator: random.Random, name: str) -> Literal:
    name = generator.choice(GROUPS.get(name, [name]))
    type_name, values = POOLS[name] if name in POOLS else (name, VALUES[name])
    choices: list[typing.Optional[str]] = [*values, *values, None]
    return Literal(type_name, choices, generator.choice(choices))


def generate_scalar_query(generator: random.Random) -> Node:
    template, arguments = generator.choice(TEMPLATES)
    if generator.random() < 0.15:
        template, arguments = f"%::{generator.choice(CAST_TARGETS)}", [
            generator.choice(["any", "text", "number"])
        ]
    return make_node(f"SELECT {template}", *(generate_argument(generator, name) for name in arguments))
