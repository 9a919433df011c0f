# A declaration that had ended still let a namenode go on from its old log

**Showed.** nn2 was paused while nn3, declared lost, came back. Later nn1 lost its disk while nn3 restarted, and nn2 formed a view without the commits
that it had missed.

**Cause.** A declaration ended only on hearing of a view with the lost one in it. Asking the arbiters would not be enough, since they forget when they
restart.

**Fix.** A declaration vouches for the other disks at one moment, and a disk is lost only with a restart. So it records the incarnation of every other
namenode, and counts only for a group in which they are the same (`commit/src/declaration.rs`). `--withdraw` exits 3 if it misses a namenode other
than the lost one.

**Test.** The model now lets a declaration stand for ever, beside any loss of disks that its assumption allows. The old rule is its mutant
`lost_outlives_restart`, which fails S2. The new one passed 2,300,000 random schedules and an exhaustive search of 14,627,358 states.
`a_declaration_does_not_outlive_the_restart_of_another_namenode` in `commit/tests/protocol/disks.rs` and
`a_withdrawal_that_misses_a_namenode_does_not_pass_for_done` in `cli/tests/program/last_copy.rs` both failed without the fix. The reproduction exits
0.

**Cost.** A declaration is refused while a second namenode is missing, and must be made again if writes wait after another namenode has restarted. Its
answer on the wire changed.

**Attempt to break it.** An independent review ran the model: both mutants of declarations fail, and 600,000 random schedules and the exhaustive
search of 14,627,358 states pass. On real processes it followed the runbook for a cold start with one namenode missing, and restarted another
meanwhile. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
