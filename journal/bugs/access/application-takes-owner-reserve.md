# An application with the owner's URL took the owner's reserve

Found by the review of the manual.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With the printed URL, an application filled the three reserved sessions, and the operator got 53300. | Only the role identified the operator. | A database's limit and its share of a gateway also admit one session for each `application_name` that has none in the reserve, up to nine. |
| One database's owner took a full gateway's last three connections. | Each owner could have three. | The last is for an owner without a session. |

- **Rejected.** A separate login for the operator would be a new credential, and unknown to whoever is locked out. The name is no secret, but whoever has the owner's password can remove the limit anyway.
- **Later.** [Two databases could still take the last three](tenants-take-each-others-reserve.md). Admitting 64 owners beyond `--max-connections` was built and removed, because it weakens that bound. `tusker db terminate` needs no connection.
- **Tests.** `test_the_operator_can_log_in_beside_an_application_that_uses_the_owners_url`, `AnApplicationWithTheOwnersLoginLeavesOneSlotForAnother`, `RolesOfOtherDatabasesDoNotTakeTheReserve`.
