# A clone or restore had the default retention

**Symptom.** The copy of a database with 90 days of retention silently had 7.

**Cause.** A copy inherited fields of the source's `Assignment`, and the retention is in its `DatabaseRecord`.

**Fix.** It is read from the source's record or tombstone or, after the loss of the cluster, from the archive, where it is stored beside the name history.
Moving it into `Assignment` would have stored it twice while older controllers can lead. The command prints the resulting retention, since an archive that
only an older release wrote lacks it, and names what is not inherited. Schedules are not: a copy for a test must not reserve the units of an on-sale.

**Test.** `test_inherited_settings.py`.
