# A long identifier was truncated without a notice

Found by the review of the manual against its promises.

- **Symptom.** Two names that differ only after 63 bytes meant the same object, and the client was not told.
- **Cause.** The grammar's library discards notices, and a cached statement is not parsed at all.
- **Fix.** Query, Parse, `DO` and PL/pgSQL's `EXECUTE` look for such identifiers themselves, and send 42622. A stored routine's body gets no notice.
- **Cost.** Each text is probed at every 64th byte and at its double quotes. Not measured.
- **Test.** `tests/sql/test_long_identifiers.py`, which compares with PostgreSQL.
