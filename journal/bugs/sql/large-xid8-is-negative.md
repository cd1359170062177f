# An `xid8` of 2^63 or more printed as a negative number

Found by the independent test of clients and connectors.

- **Cause.** Its binary input is unsigned, but it is held, compared and printed as a signed integer.
- **Fix.** Such an input fails with 0A000. So does its text, which first got 22003. No transaction has that id.
- **Rejected.** An unsigned representation, which would change the keys of stored values.
- **Cost.** That refusal.
- **Test.** `test_xid8_without_a_signed_form_is_refused`.
