# A script completed though its command had found no namenode

**Showed.** `pactfs import` of a script's results failed in an outage, and the script, which ignored that, was `COMPLETED`. So it was with `export`, `snapshot create` and `job submit`.

**Cause.** A client with the submitter's key reported trouble only as a transaction ended.

**Fix.** The library also reports it when it cannot open a session, ask a question or read. A command reports whatever error it exits with, which covers the scheduler too. A library's call to the scheduler is still not reported.

**Test.** `a_script_has_not_completed_if_a_command_with_its_key_found_nobody`.

**Cost.** A script that tries such a command again by itself is requeued all the same.

**Found by.** An independent test of jobs and batch scripts.
