# An absent datanode lifted the bound on a user's snapshots

**Showed.** A user with a quota of 16 MiB kept 144 MiB in snapshots, and filled all live datanodes. One datanode that was larger than the rest was dead, or the cluster had been started without one.

**Cause.** The bound counted an absent datanode's last room for ever, and was off while that was unknown. It shared that rule with shedding, but the two must err in opposite ways.

**Fix.** Only live datanodes can be filled, so only their room counts. [A restart must refuse nobody](failover-refuses-a-user-on-a-roomy-cluster.md), so a user who would fit once the absent ones return gets `Busy`, and waits.
A datanode that has been written off is not waited for.

**Cost.** While datanodes are down, a user whose pins keep more than both their quota and half of the room that is left waits for them, where some of their writes would have fitted.
The bound is off for the seconds in which a new coordinator has neither heard a datanode nor found it silent.

**Test.** `snapshots_do_not_let_a_user_fill_the_datanodes_while_a_larger_one_is_away`.

**Found by.** An independent test of the last mends of 0.7.0.
