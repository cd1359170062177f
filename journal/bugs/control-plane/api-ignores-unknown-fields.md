# The API ignored fields that it did not know

**Symptom.** A PATCH with `min_unit` or `isolation` replied 200 and changed nothing. `?purge=1` dropped without purging, and a misspelled
period returned the last 24 hours.

**Cause.** Each handler read the keys that it knew, and nothing looked at the rest.

**Fix.** The route table lists each route's fields and query parameters, and `Dispatch` refuses any other before the handler runs. It also refuses
repeated names, a body that is no object, and a boolean other than `true` or `false`. Recording which keys a handler reads would need no list,
but could refuse only after the change was made.

**Test.** `test_input_that_a_request_would_ignore_is_refused`.
