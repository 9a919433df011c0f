# Leaving a group tore a script's output

**Showed.** For half a second after their user left a group, scripts' writes failed. Some were `COMPLETED` with lines missing, and some `FAILED`.

**Cause.** The client used the ended session until its next renewal. The mount used up its tries on that, and then refused writes.

**Fix.** A change that fails as expired asks at once whether its session has ended, so the next try has a new one. Any call that still fails [requeues the run](script-completes-with-hole-after-full-disks.md).

**Cost.** One more request after such a failure.

**Test.** `leaving_a_group_costs_a_script_no_line`.

**Found by.** An independent test of batch scripts.
