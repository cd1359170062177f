# A controller of 0.2.0 lifted the restriction of a prewarm file

**Found by** the independent test of the operator's tools.

**Cause.** The restriction was a flag beside the statements. An earlier release that rewrote the record dropped the flag and kept the statements, which then ran as the owner. An earlier compute ignored the flag too.

**Fix.** Restricted statements have their own field, which an earlier release drops whole.

**Cost.** Such a schedule prewarms nothing on a compute of 0.2.0, and loses its file if a controller of 0.2.0 changes the database. It keeps its units.

**Test.** `test_a_controller_of_0_2_0_does_not_lift_the_restriction_of_a_prewarm_file`.
