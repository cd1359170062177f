# An application gateway refused some non-ASCII passwords

Found by the independent test of clients.

- **Symptom.** A role whose password was set as a SCRAM secret, and has `²`, a no-break space or a decomposed umlaut, can log in only through the cluster's gateways.
- **Cause.** The application gateway makes its verifier from the URL's bytes. Clients apply SASLprep first.
- **Fix.** libpq does not export its SASLprep, but the static libpgcommon has the same function, in a package that the build already needs.
- **Rejected.** ICU's `usprep` adds a run-time dependency with large tables. The compute still refuses a non-ASCII password as plain text, with 0A000.
- **Test.** `test_normalized_passwords.py`.
