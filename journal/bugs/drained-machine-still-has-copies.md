# `drain --host` said "stop it" of a machine that still had copies

**Showed.** A disk was mounted in a machine during its drain. Copies moved onto it, 22 MiB in all, and the command said that the machine was drained. `set-rack` during the drain of a rack did the same.

**Cause.** The command listed the datanodes once, at its start.

**Fix.** It drains and waits until a listing shows none that it has not waited for.

**Test.** `a_rack_is_drained_of_a_machine_that_joins_it_meanwhile_too`, in `crates/app/cli/tests/program/many_disks.rs`.

**Cost.** None. A drain is still recorded for each datanode, so one that joins after the command has returned takes copies.

**Found by.** [An independent test](../reviews/disks.md).
