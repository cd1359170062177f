# SQL functions in policies, and an independent test of policies

**Problem.** Applications put a policy's condition in an SQL function and pass it a column. Each row then paid for a call, with a plan lookup and a nested statement.

| `count(*)` of 200,000 rows, in ms: median (range) of five alternating runs on a loaded machine | Calls | Inlined | PostgreSQL 18 |
| --- | --- | --- | --- |
| `NOT is_enabled() OR $1 = ANY (list_organizations())`, three volatile functions | 1,045 (804-1,089) | 24 (22-35) | 114 (109-118) |
| `$1::text = ANY (string_to_array(current_setting(...), ','))`, stable and strict | 406 (362-462) | 41 (34-49) | 570 (538-594) |
| A body with a subquery, which stays a call (one run) | 978 | 990 | 1,278 |

**Choice.** The binder inlines calls in a policy's condition after binding it. The body is bound with the session's search path, as a call binds it. Plans are cached by role, search path and
catalog version, so `REVOKE` and `CREATE OR REPLACE` take effect. A `kLet` evaluates each argument once. Whatever is doubtful stays a call: a missing privilege, a body that cannot be bound, a literal
that depends on the session, recursion, or a "C" collation. A limit of 16 bodies bounds the growth from nested calls.

**Rejected, without measuring.** Inlining in every statement: index keys and predicates are matched with a query's calls by structure, and earlier releases have built such indexes with calls.
A cheaper call: it would still read the setting for each row, and could not use an index.

## Bugs that the test found

| Symptom | Cause and fix |
| --- | --- |
| After an import, a view showed rows that it hid on the source. | Its owner was subject to the policies, and the copy's is not. The import stops, or with `--skip-unsupported` sets `security_invoker`. |
| A policy that names a role could not be imported. Skipping a restrictive one showed more rows. | Roles were not copied. The import now creates those. |
| A `tstzmultirange` in a view, default or cached plan had the wrong time zone. | `IsInputImmutable` looked at the subtype of a range only. |
| `ON UPDATE CASCADE` from `'a'` to `'a '` left a `char` child without a parent, and a dump that could not be restored. | The child's value did not change, so nothing checked it. The old key is now checked. PostgreSQL 18 accepts that update too. |
| `UPDATE` and `DELETE` through a view skipped rows that only the `SELECT` policies hide. | The view's own column references counted as the statement's. |
| An insert did not wait for a transaction that had moved its neighbor's lower bound down and its upper bound past it. A commit failed instead, also with `ON CONFLICT DO NOTHING`. | The search for writers ended at the lower neighbor. It now passes neighbors that are being changed. |
| A policy that reads its own table failed with 42P17. | A union's member was read without its kind, so any literal counted as a subquery. |
| `DROP COLUMN` dropped an exclusion constraint that used the column in an expression or its predicate. | It now needs `CASCADE`. |
