# Returned records, the end of COPY data and an empty `"char"` differed from PostgreSQL's

Found by the independent comparison of single sessions with PostgreSQL, and by 6,000 random COPY inputs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `RETURN ROW(1.6, 2)` for two integers gave `(2,2)`, where PostgreSQL gives 42804. So did `RETURN NEXT` and a trigger's result. | PL/pgSQL shared the conversion of SQL functions, which do cast. | The types must be equal. `RETURN` checks outside the exception handlers, and `RETURN NEXT` inside. | `returned_records.sql` |
| Data that ended in `\N\` stored `N`. | The lone backslash counted in the comparison with the NULL marker. | It is removed first. | `test_copy_endings.py` |
| A last row that ended in `\.` was refused. | The marker was known only on a line of its own. | It ends the data. | The same |
| `octet_length(''::"char"::bpchar)` was 0. | PostgreSQL makes one NUL byte. | So does the cast. The byte is never sent, and no other type receives it. | `empty_char.sql` |

The first version of that cast let the byte count in comparisons, as PostgreSQL does. It then ended a key early, and index scans misread the following columns, which the
independent test of the fix found. It now counts as padding, in the one function that keys, comparisons, hashes and casts share.

Two COPY differences stay on purpose. A row after a `\.` at the end of another row is an error, because PostgreSQL silently discards it. A final `\.` needs no line break.

**Cost.** A routine that relied on the casts fails until it casts the fields itself. Speed was not measured.
