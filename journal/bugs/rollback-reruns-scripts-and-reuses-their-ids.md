# After an accepted rollback a script ran again, and an id was given out twice

**Showed.** A script with `--no-requeue` was waiting when the namenodes' disks were copied, and then completed. After `admin accept-rollback --yes` on those copies it ran again, and the next script got a lost one's id.

**Cause.** Only `admin restore --finish` fenced the lost history.

**Fix.** The batch that accepts a rollback now moves the schedulers' lease ahead in the same way. Its note is another, so that jobs go on as they did.

**Test.** `an_accepted_rollback_starts_no_script_again_and_uses_no_id_again`.

**Cost.** A request and a note of format 6, so it holds only once that upgrade is finalized. Scripts that had not run are cancelled too.

**Found by.** An independent test of the operator's tools.
