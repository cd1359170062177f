# A gateway without a controller said that a database did not exist

**Found by** following up an untested lead.

**Symptom.** A login got 3D000 for a database that was created while its gateway was down or cut off.

**Cause.** The gateway took its saved routes as complete.

**Fix.** While it has no connection to a controller, an unknown name gives 57P03. Until it notices that the connection is lost, it still gives 3D000.

**Cost.** A misspelled name gives 57P03 too during that time.

**Test.** `test_a_gateway_without_a_controller_does_not_deny_that_a_database_exists`.
