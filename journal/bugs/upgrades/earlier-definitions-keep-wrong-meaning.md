# Definitions of earlier releases silently kept a wrong meaning

**Symptoms.** ce991b7 stored `archive.orders.id = public.orders.id` as `orders.id = orders.id`, and a cleanup through that view deleted three orders instead of one. It stored
`interval minute DEFAULT '15'` as 15 seconds, which the column truncates to 0. An index with a back reference kept that release's matches. Only the changelog asked to create these again.
A fix of [`nullif`'s type](../sql/nullif-widens-dates.md) had been withdrawn, because it would have changed stored text too.

**Cause.** The catalog stores SQL text, and nothing said which release's rules it was written for.

**Fix.** Each table and routine stores a semantics version. When the catalog is loaded, text of an earlier version is rewritten in memory so that it states its own meaning:

- `NULLIF` gets a comment that keeps the wider type. The next rewrite, and a dump, turn that into a cast where it matters.
- A view's `name.column` gets the schema `pg_unknown_schema` if an inner item hides an outer table of that name which has the column. The binder refuses it, and so does a restore.

The default needs no version: later releases store a canonical literal, so one whose two readings differ is refused. The index counts as outdated, and is rebuilt.

| Option | Why not |
| --- | --- |
| Pass the version to the binder | A table has texts of several ages, so each of eight kinds of text would need a version, and each caller would have to pass it. |
| Bind and store every definition at the first start | Literals need a session, and a start would have to commit before it serves. |
| A flag on the view | A dump would print the wrong text, and its restore would accept it. |
| Refuse every view with two tables of one name | Also stops `UNION`s and uncorrelated subqueries, which have one reading. |
| Guess from the view's recorded columns | They are sets: they cannot say which reference meant which table. |

A view that reads a refused view must stay bindable for DDL. Otherwise swapping two of its other columns' names would change its meaning by the time that the refused one is replaced.

**Limits.** Nothing is left to detect in three cases, which the upgrade guide lists: an SQL-standard body of ce991b7, which is byte for byte a string body; a captured reference that a schema
change under c96bea4 has already given an alias; and one whose two relations both have other names than it uses. A view whose author meant the inner table is refused too.

**Cost.** One field in each descriptor. A start copies each earlier descriptor once, and parses the views of ce991b7. Not measured.

**Test.** `tests/formats/test_earlier_semantics.py`, on data that ce991b7 and c96bea4 wrote.
