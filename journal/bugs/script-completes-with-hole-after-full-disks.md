# A script completed with a hole in its output

**Showed.** The datanodes were full for a few seconds. A script was `COMPLETED`, and its log lacked the lines of those seconds.

**Cause.** Only writes that were accepted and then lost failed a run. Those that were refused did not, and a shell ignores a failed `echo`.

**Fix.** Every answer of a mount passes one place, which records those that are the system's trouble. Lack of room or damage fails the script when it ends. Anything else kills and requeues the run. File commands count in the same way. A transaction's mount dooms that transaction. [The decision](../completed-needs-proof.md) has the options.

**Cost.** A script or a `pactfs run --mount` that copes with such an error by itself now fails all the same.

**Test.** `a_script_that_ignores_a_refused_write_has_not_completed`, `a_script_that_ignores_a_refused_command_has_not_completed`.

**Found by.** An independent test of batch scripts.
