# `db url` printed a replaced password, or needed a controller

Found by the independent test of the fixes in `../access/password-change-unconfirmed.md` and `interrupted-creation-loses-url.md`, which caused them.

- **Symptoms.** A `db password` that waited for a host overwrote the URL of a later one, and the two collided on a temporary file. After a `db create` of an existing name had failed for
  lack of a controller, `db url` failed too. A very long name gave a file system error.
- **Causes.** Each repetition saved the URL again. The recovery of an unfinished creation could throw.
- **Fix.** The URL is saved once, under a lock that also covers the request, and a waiting command fails if another has replaced it. `db url` warns and prints the saved URL if the
  recovery fails. A name that is too long goes straight to the controller.
- **Cost.** The first requests of one machine's `db password` commands run one at a time.
- **Tests.** `test_a_waiting_password_change_does_not_overwrite_a_later_one` and `test_a_saved_url_needs_no_controller_after_a_failed_creation`.
