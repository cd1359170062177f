# An application gateway refuses some non-ASCII passwords (open)

Found by the independent test of clients.

- **Symptom.** A role whose password was set as a SCRAM secret, and has `²`, a no-break space or a decomposed umlaut, can log in only through the cluster's gateways.
- **Cause.** The application gateway makes its verifier from the URL's bytes. Clients apply SASLprep first.
- **Not fixed.** No fix was tried. libpq does not export its SASLprep.
- **Test.** `tests/known_issues/test_normalized_passwords.py`, expected to fail.
