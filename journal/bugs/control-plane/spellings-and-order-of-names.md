# Two spellings of a zone, two orders of the controllers

**Found by** the independent tests of the operator's tools.

**Symptoms.** Zones that an earlier release had registered as `a` and `A` stayed two, so a database could have four copies in one. `db url` found nothing if `--controller` listed
the controllers in another order. A remote `tusker status` listed neither controllers nor etcd.

**Causes.** Placement compared the stored spellings. Saved URLs were kept under a hash of the first controller. Neither kind of node registers.

**Fix.** Placement ignores case and spaces, and the controller moves copies out of a zone that has more than two, once another zone has room. A saved URL is looked for under every
listed controller, and the newest wins. The status probes the listed controllers, and the leader reports its etcd members.

**Cost.** A cluster whose three zones were only two now refuses new databases. Not measured.

**Tests.** `CountsAllSpellingsOfAZoneAsOne`, `test_copies_leave_a_zone_that_has_two_spellings` and `test_remote_commands.py`.
