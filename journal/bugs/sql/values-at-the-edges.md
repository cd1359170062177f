# Wrong values at the edges of the planner and the types

Found by the independent comparison of single sessions with PostgreSQL, and by earlier runs of the generators.
`tests/differential/scripts/edge_values.sql` shows each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `EXCEPT` returned an excluded row, or a cast failed on one | The outer condition was pushed into both sides, where it told `'1 day'` from `'24 hours'` | Nothing is pushed into `EXCEPT`. Such a query can no longer use an index for that condition. |
| A float's text had another session's `extra_float_digits` | The cast was folded into the shared plan | It is evaluated at run time. |
| `to_char`'s `TZ` gave `-03` in the zone `UTC+3` | A fixed zone kept only its offset | The abbreviation comes from the setting. |
| A time with a zone's name and no date took today's offset | Not checked | 22007 |
| `'0'::timestamptz` gave 22007 | A missing field was reported before one out of range | 22008 |
| `timezone('24 hours', timetz)` and the smallest interval were refused | Limits below those of the stored form | Accepted |
| `array_position(array, NULL, NULL)` failed | The start was checked before the search for NULL | NULL |
| `to_regtype('_an_enum')` was NULL, which stopped TypeORM | Only the binder knew the names of array types | Found |
| `'a' ~ '$()\|^\1'` was true | After a back reference fails, PostgreSQL does not search again from the end of the text | The same here, and the generator no longer avoids the case. |
| An ISO 8601 interval of over 15 digits differed | PostgreSQL reads its numbers as doubles | The same here. |

In the last two, the old answer was the exact one, but PostgreSQL's is the promise.

Not changed: PostgreSQL casts an empty `"char"` to a `bpchar` of one NUL byte, which it cannot print, dump or read. Text has no NUL here.
Conversions with `MSK` were suspected too, but agree with PostgreSQL for every year from 1870 to 2030.
