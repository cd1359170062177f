# A routine was compiled with its caller's search path

Found by the independent tests of SQL results and of clients.

- **Symptoms.** `nextval('name')`, enum types, `%TYPE` and `%ROWTYPE` in a function with `SET search_path` meant the caller's objects, so a
  temporary table could choose a variable's type in a `SECURITY DEFINER` function. `set_config('search_path', ...)` in a body had no effect on
  simple expressions. A column default called a later user function of the writer's path.
- **Cause.** The program was compiled before the routine's settings and role were applied, and a compiled expression was valid for any path.
  Three of the places that bind stored text forgot to clear the path.
- **Fix.** For a routine with settings or `SECURITY DEFINER`, the first step compiles only the parameters and checks `EXECUTE`. The body is
  compiled, and cached, under the settings in effect. A compiled expression is used only under the path that it was compiled with.
  `StatementBinder::BindStored` is the one way to bind a stored expression.
- **Cost.** One more cache lookup for each call of such a routine, and a string comparison for each simple expression. Not measured.
- **Test.** `tests/differential/scripts/routine_search_path.sql`.
