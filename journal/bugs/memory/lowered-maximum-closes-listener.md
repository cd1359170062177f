# A lower maximum closed a listener's connection

Found by the review of the documents, and reproduced by the independent test of resizing.

- **Symptom.** A listener in an open transaction had 21 MB queued. After a resize to one unit, a `NOTIFY` of another channel ended it with 54000.
- **Cause.** The limit was a share of the notifier's maximum. Subscriptions counted toward it too.
- **Fix.** The limit follows the highest maximum since a listener with a backlog was last up to date, and the size grows for that backlog. Subscriptions do not count, and a move carries that maximum along. The first fix left a move's batches out of the count instead: the test of these fixes showed that they then filled the memory, and other sessions got 53200.
- **Cost.** A commit that notifies visits every listener once the backlog exceeds a sixteenth of the cap.
- **Test.** `tests/integration/memory/test_delayed_shrink.py`.
