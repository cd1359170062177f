# A dump and restore removed U+FEFF from a value

Found by the independent test of backups.

**Symptom.** A table's first value began with U+FEFF, and came back without it. The restore exited with 0.

**Cause.** `COPY FROM` skips a byte order mark, and `COPY TO` wrote the character as it is.

**Fix.** `COPY TO` writes a leading U+FEFF as an octal escape, or quotes it in CSV. PostgreSQL reads both. That leaves the dumps of
PostgreSQL and of earlier releases, whose bytes are those of a file from an editor. Their session tells them apart: `pg_dump`'s scripts,
`pg_restore` and `tusker db import` turn `check_function_bodies` off, and the text format then keeps the character.

Keeping it always would put it into the first value of a spreadsheet's tab-separated file. Refusing it would refuse that file.

**Cost.** Not measured: one comparison for each field that is written.

**Test.** `tests/integration/protocol/test_copy_byte_order_mark.py`.
