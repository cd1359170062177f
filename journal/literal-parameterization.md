# Sharing plans between statements that differ in literals

## Problem

psycopg 2, Django and `pgbench -M simple` put values into the text. Keyed by text, the plan cache would never
hit. But a literal is not always a value: `ORDER BY 1`, `varchar(10)`, `GROUP BY a + 1` against `SELECT a + 1`,
and `status = 'free'` against a partial index all change the meaning or the valid plans. And its spelling
decides its type: 2147483647 is an int4, 2147483648 an int8, and -2147483648 an int4 again.

## Options

- Replace literals by `$n` and parse that text. Rejected without building it: `date '2024-01-01'` and
  `ORDER BY 1` break, error positions move, and it needs a list of the places where replacing is safe.
- Parse the original text once, and let the binder say which literals it turned into parameters. Every other
  literal is pinned: the plan matches only statements with the same text there. A construct that nobody thought
  of then costs a cache miss instead of a wrong answer. This is what we built.

A small lexer makes the key, with each literal's type in it. 2^31 and 2^63 stay in the key.

## Measurements

`sql_binder_benchmark`, a one-row UPDATE with four literals, three runs on an AMD EPYC that was busy with
other work (load average 70 on 32 cores), so only the ratio means much. Planning is not included.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Parse and bind | 5,455 ns | 6,058 ns | 8,614 ns |
| Scan, match and convert the literals | 194 ns | 333 ns | 269 ns |

## Checks

`sql_fuzzer` binds each input with and without its literals as parameters, and requires the same names, types
and SQLSTATE: 1.6 million executions under ASan and UBSan found no difference. The differential tests run 40%
of their queries again with other literals.

## Costs

A statement whose pinned literal varies gets one plan per value. `- 5`, with a space, is pinned, and a negative
and a positive number have different keys. Two equal subqueries that GROUP BY or ORDER BY matches pin every
literal of their statement.
