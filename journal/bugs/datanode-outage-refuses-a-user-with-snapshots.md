# An outage of the datanodes refused a user on a roomy cluster

**Showed.** All datanodes were away for 38 s, with 96 GiB free. A user whose snapshots kept 6 MiB, over a quota of 4, was refused with "quota exceeded", and told to delete them. Another user's write waited, and succeeded.

**Cause.** A datanode is written off after 30 s, and its room then counts as never returning. With none left the room is zero, so any hoard is over half of it.

**Fix.** While too few datanodes are live for anybody to write, he waits for those that are written off too, as everybody does. [The bound](absent-datanode-lets-snapshots-fill-the-disks.md) still gives him no tickets meanwhile.
We first had him wait for them always. Beside one datanode that never returns he then heard why only at his `--timeout`, and `snapshots_do_not_let_a_user_fill_the_datanodes_while_one_is_dead` failed.

**Cost.** None.

**Test.** `a_user_is_not_stopped_for_his_snapshots_while_the_datanodes_that_have_room_are_away` now goes on until the datanodes have been written off, and failed there without the fix.

**Found by.** An independent test of the fixes to snapshots' room.
