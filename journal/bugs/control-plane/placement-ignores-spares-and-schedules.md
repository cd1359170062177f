# Placement ignored a spare node, a schedule, and the spelling of a zone

**Found by** the independent tests of the control plane and of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With both of a volume's nodes in a zone down, the zone's spare stayed empty | A replacement needed two usable nodes in the zone | It needs one that is not a member |
| `db resize --min-units` took the units of an accepted schedule | Only schedules and moves checked the host's room | A resize or creation that would do so is refused |
| `node add --zone A` put four copies in zone `a` | Zones were compared as bytes | A new node takes the spelling of an existing zone |

Lowercasing every zone was rejected, because stored members and agents' flags have the old spelling.

**Cost.** None.

**Tests.** `test_one_spare_replaces_one_of_two_failed_nodes`, `test_a_minimum_size_does_not_take_the_units_of_a_schedule` and
`test_another_spelling_of_a_zone_is_the_same_zone`.
