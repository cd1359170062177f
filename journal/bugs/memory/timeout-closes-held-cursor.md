# A timeout of a swapped-out statement closed unrelated held cursors

Found by the independent test of the fixes of memory, before any release.

**Cause.** A statement that lost its swapped memory closed every cursor of its session, because any might have had a buffer in it.

**Fix.** A cursor's stored rows are no longer swapped, so only cursors whose query still runs are closed. Those belong to the failed transaction.

**Test.** `test_error_during_a_swap_leaves_variables_or_ends_the_statement`.
