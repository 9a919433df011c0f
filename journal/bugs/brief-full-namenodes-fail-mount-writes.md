# A mount dropped its writes when the namenodes were full for a moment

**Showed.** With two namenodes' disks full for four seconds, `close` failed with `ENOSPC` at once and the writes were gone. The fault run of seed 6003
broke `waits` that way.

**Cause.** The coordinator aborted any commit for which it had no room, and the blocks of an aborted transaction cannot be used again.

**Fix.** A commit can ask to wait. The coordinator then answers `NoRoom` and keeps the transaction open, and the client repeats its request until its
timeout, when it asks for a final answer. An everyday mount asks so for all its commits. Other clients are refused at once, as before.

**Test.** `mount::durability::a_mount_waits_for_room_on_the_namenodes` failed on the program before the fix, and passes now. The reproduction exits 0.
The fault run of seed 6003 was made three times with the fix, on a debug build, and `waits` held in each. The first broke `alive`: paused clients got `SIGHUP`,
presumably because the shell that had started the run exited. The second broke `conflicts` by a count that was one short, as
[full-namenodes-drop-timeline-lines](full-namenodes-drop-timeline-lines.md) would cause. With that fixed too, the third held every promise.

**Cost.** The protocol gains a field and an answer. On a cluster that stays full, each change through a mount takes `--timeout` to fail, and that
mount's removals and renames queue behind it.

**Attempt to break it.** An independent review reran the reproduction and read the code, and found nothing. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
