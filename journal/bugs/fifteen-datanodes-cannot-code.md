# Fifteen datanodes in seven racks left many blocks uncoded

**Showed.** The cluster had all that the guide asks for. After 30 s only 15 to 22 of 30 blocks were coded, and `status` said that the rest stay in copies. In eight racks all were coded within seconds.

**Cause.** three copies in racks of two leave eleven places for twelve fragments. `Plan::carry_out` gives up, and nothing moves a copy.

**Fix.** If the cluster has twelve proper places, counting those that hold the block's copies, the fragments are made in the least crowded free ones. Each proof then lets one copy go that is in the way,
provided that the block would survive any rack and one more machine, and a crowded fragment moves there. The other copies go as before, when the fragments are spread.

Moving the copies first was the other option. With five of fifteen datanodes in one rack and two in each other, it would put all three copies in that one rack.

**Cost.** In such small clusters a block is proved up to three times more, and has a crowded fragment for some seconds. Where its copies are not in the way nothing has changed.

**Test.** `fifteen_datanodes_can_code_in_seven_racks_or_six`.

**Found by.** An independent test of erasure coding.
