# Stored definitions changed their meaning

Found by the independent tests of SQL results, of clients and of backups.

## Symptoms

- A view stored `archive.orders.id = public.orders.id` as `orders.id = orders.id`, and a `DELETE` through it removed every row.
- A `RETURN` or `BEGIN ATOMIC` body used the caller's search path, time zone and the current enum labels. A temporary table could replace a
  table in a `SECURITY DEFINER` function. The body followed no rename and blocked no drop, and its dump did not restore.
- After a dump and restore, a view with `*` over a join's alias, or `ROW(t.*)`, showed columns that were added later.
- A view over a function that returns a table's row type changed or broke with that table's columns. So did `(NEW).column` in a trigger.
- Renaming a function or an enum changed the names that it had given to columns and `FROM` items.
- A new overload captured a parameter default, and a new default made stored calls ambiguous.
- `regclass` and `regtype` literals had no dependencies. An enum in a column definition list was not qualified, nor was an operator of `pg_trgm`.
- A column list or a renamed column made an ordered view read-only, and `information_schema` reported every view as read-only.
- A change of a column's type gave the literals of its checks the new type. `interval minute DEFAULT '15'` stored zero.
- `pg_depend` lacked the dependencies of parameter defaults, so `pg_dump` wrote a function before the sequence that its default uses.

## Cause

Definitions are stored as text. Each kind of rename or drop had its own code that guessed from the syntax alone what a name meant, and each
guess missed cases.

## Options

| Option | Why not |
| --- | --- |
| Store bound trees | A second format with a serializer and a deparser for every bound node. Dumps need text with the same meaning in any case, and existing text would still have to be read. |
| Keep each table's names at creation beside the text | The text alone would not be the definition, which is the cause of the dump's extra columns. The target of an `UPDATE` cannot have column aliases. |
| Refuse the DDL that would change a meaning | PostgreSQL accepts it. |

## Fix

The binder reports what each node means (`binder/name_bindings.h`). One rewriter turns a bound tree into text that has that meaning in a given
catalog. Creation runs it for the current catalog. DDL runs it for the catalog that it is about to produce, on the definitions whose text names
the object. The same report gives the dependencies for `DROP` and `pg_depend`.

A call cannot always be pinned by casts, because of polymorphic parameters and defaults. So it carries its routine's OID in a comment, which earlier
releases ignore. Their own text is bound as before and takes the new form at its first rewrite, so opening a database converts nothing.

Two things cannot be repaired, because the information is gone: a view that has lost its schema qualifiers, and a standard body of an earlier
release, which was stored like a string body.

## Cost

DDL binds the definitions that name the changed object, and `pg_get_viewdef`, `pg_depend` and `information_schema.views` bind the views that they
show. Not measured. `Routine` has two more stored fields. A standard body with polymorphic parameters or a utility statement is now refused, as in PostgreSQL.

## Tests

`stored_views.sql`, `stored_expressions.sql` and `standard_bodies.sql` in `tests/differential/scripts`, `tests/differential/test_stored_definitions.py`,
and `tests/formats/test_stored_definitions.py` for text that the previous release wrote.
