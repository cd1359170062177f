# A foreign key's action ran as the calling role

Found by the independent test of clients.

- **Symptom.** A role that could only delete a parent got 42501 from the child's `BEFORE DELETE` trigger, and `current_user` there was the caller.
- **Cause.** Nothing switched the role. PostgreSQL runs the action as the child's owner, and only `AFTER` triggers as the caller.
- **Fix.** So does Tusker, if the child has triggers, checks or routines, or the action evaluates a default. A temporary table of another role is excepted.
- **Cost.** Two changes of the session's settings for each parent row in those cases, for other roles than the owner. Not measured.
- **Test.** `tests/differential/scripts/referential_action_roles.sql`.
