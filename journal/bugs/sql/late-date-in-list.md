# A date after 294276 failed in a list of timestamps

Found by the review of the manual against its promises.

- **Symptom.** 22008 from `IN`, `ANY`, `ALL` and `IN (subquery)`, where `=` gave an answer.
- **Cause.** PostgreSQL has operators between dates and timestamps. Here the date is converted, and only a plain operator used the conversion that saturates.
- **Fix.** Every form of comparison uses it, on both sides and for arrays.
- **Cost.** None.
- **Test.** `tests/differential/scripts/late_dates.sql`.
