# A new controller accepted settings that an older one discarded

**Found by** the review of the manual's caveats.

**Symptom.** `--min-replicas 1` succeeded during an upgrade, and was 0 again after a controller of c96bea4 had led. Such a leader also starts a restore in place before the replaced database is fenced.

**Cause.** Controllers are not registered, so the leader did not know its standbys' releases.

**Fix.** Standbys already ping the leader through etcd, and the new ones tag their ping. While an untagged one has been seen in the last 10 s, the leader refuses more replicas, a quota and a restore in place.
All standbys share the one ping key, so a new one skips every fourth turn, and a new leader listens for 2 s before it accepts those requests.

**Rejected.** A record format that older controllers cannot load: one that wins the election would then leave the cluster without a leader for 6 s at a time.

**Cost.** The ping of 0.2.0 equals that of c96bea4, so it causes the refusal too, although it keeps these settings. A controller that is stopped throughout and started later in its old release is not seen.

**Test.** `test_a_feature_is_refused_until_every_controller_is_upgraded`.
