# An application gateway's sessions waited a minute for a role that could no longer log in

Found by the durations of the resumption tests.

- **Symptom.** After a crash, the sessions of a role with `NOLOGIN` or without `CONNECT` ended only after 60 s, and new logins waited 15 s.
- **Cause.** The gateway took those refusals of its own login for an outage.
- **Fix.** They are final, like a wrong password.
- **Test.** `test_roles_are_checked_again`.
