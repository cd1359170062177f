# A long SET could be canceled before all of it had arrived

Found by the independent test of the fix for failed resets.

- **Symptom.** A `SET` of 9 KB got 57014 and its session continued without the setting, so a pooler's next client kept the previous claims. In a block, the `COMMIT` answered `ROLLBACK`.
- **Cause.** Statements that cannot fail were recognized only in a complete message. A longer one than the input window was failed as ordinary work.
- **Fix.** An incomplete message is classified by its whole tokens so far, and a Bind by its statement. One that may be such a statement is neither canceled nor timed out. If it fails for lack of memory, the session ends or
  the block is lost, as for a short one.
- **Cost.** A cancel request is ignored if it meets the start of a long `SET` with ordinary statements behind it. PostgreSQL ignores it during any message.
- **Limit.** A message that waits for admission, and shows only a comment or less than 160 bytes so far, counts as ordinary. Otherwise no timeout could end that wait.
- **Test.** `test_long_set_takes_effect_although_it_is_canceled_between_its_parts`.
