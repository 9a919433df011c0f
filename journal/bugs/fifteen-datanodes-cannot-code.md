# Fifteen datanodes in seven racks leave many blocks uncoded (open)

**Showed.** The cluster had all that the guide asks for. After 30 s only 15 to 22 of 30 blocks were coded, and `status` said that the rest stay in copies. In eight racks all were coded within seconds.

**Cause.** By reading, three copies in racks of two leave eleven places for twelve fragments. `Plan::carry_out` gives up, and nothing moves a copy.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/fifteen-datanodes-cannot-code).

**Found by.** An independent test of erasure coding.
