# A deep expression in a recursive routine crashed the compute

**Found by** the independent review.

**Cause.** Evaluation never checked the stack, because compilation had passed. A routine's plans are compiled once, and then run at any depth of its recursion. A cursor's operators can likewise be fetched deeper than they were made.

**Fix.** Every 32nd level of an expression or an operator tree checks the stack, and fails with 54001.

**Attempts that failed.** None.

**Cost.** Nothing below 32 levels.

**Test.** `test_a_deep_expression_in_a_recursion_fails_its_statement`.
