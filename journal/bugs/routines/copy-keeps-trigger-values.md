# COPY stored the previous row's values

**Found by** the independent test of clients. With a column list and a trigger such as `NEW.slug := coalesce(NEW.slug, lower(NEW.name))`, every row got the first row's slug. With large rows,
the stale value pointed into freed memory, and COPY committed rows that could not be read.

**Cause.** COPY reused one row, and set only the listed columns and those with defaults. A `BEFORE` trigger assigns all of them.

**Fix.** Each record starts from a row of nulls. `INSERT` assigns every column for each row, and the test checks that too.

**Cost.** One pass over the columns for each row. Not measured.

**Test.** `test_trigger_sees_no_value_of_the_previous_row`.
