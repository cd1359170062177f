# Rails misread constant defaults, and stored other values

Found by the independent test of clients.

- **Symptoms.** Rails took the defaults `'00:15:00'::interval` and `1.0e-05` for none, so saving `nil` stored the default. It read `'{read, write}'` as having the element `" write"`.
- **Cause.** `pg_get_expr` printed the stored text. PostgreSQL prints the value, with the reader's settings, and Rails parses only that form.
- **Fix.** A default that is one literal is read and printed again, which also covers those that earlier releases stored. Literals inside other expressions stay as written.
- **Cost.** Each listed default is parsed once more. Not measured.
- **Test.** `tests/differential/scripts/constant_defaults.sql`.
