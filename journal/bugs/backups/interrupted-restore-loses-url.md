# After Ctrl-C of a restore in place, the way back lost the saved URL

**Found by** the independent test of the operator's tools.

**Symptom.** After `db drop` and `db undrop NAME.ID`, `db url` had no URL, and advised a new password.

**Cause.** The command saved the replaced database's URL only once the restore had ended.

**Fix.** It saves a copy before its request. That has a file of its own, because `db drop` takes the usual one for proof that the database was dropped already.

**Test.** `test_an_interrupted_restore_keeps_the_url_of_the_replaced_database`.
