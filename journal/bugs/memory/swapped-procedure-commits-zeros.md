# A swapped-out procedure went on with zeroed variables

Found by the independent test of the fixes of memory, before any release.

**Symptom.** A procedure held 12 MB, and was swapped out while the planner folded a constant that did not fit. It then reported success, and had inserted the hash of zeros. A query whose error was deferred sent its zeroed buffer as rows.

**Cause.** A statement whose wait failed could drop its swap file, on the assumption that the error would end it. Only PL/pgSQL's handlers checked for that. Constant folding ignores most errors, and eight other handlers ignore or defer some.

**Fix.** Such an error leaves the wait as `LostMemoryException`, which is no `Error`. Only the code that fails the whole request catches it. As a second guard, such a statement cannot commit. Adding the check to each handler would have missed the next one.

**Test.** The simulator's `cancel_swapped_statement`, which requires intact buffers after any `Error`, and its mutation.
