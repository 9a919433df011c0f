# `COMPLETED` needs proof

**Problem.** Independent tests found about ten ways in which a script was `COMPLETED` with results lost. A shell goes on after a failed write, so an exit code of 0 proves little.

The options below were weighed by reasoning. Only the chosen ones were built, and none was timed.

## A call that fails

| option | verdict |
|---|---|
| Note a loss at each place that refuses a write | One such place had been missed already, and reads and locks have the same flaw. |
| Have writes wait for room | A script that is meant to free room would hang on its own log. |
| Judge every answer of the mount in one place | Chosen. Lack of room fails the script at its end, so that such a script can do its work. Other trouble kills the run at once, since its next step might remove its input. |

## A lost lock

| option | verdict |
|---|---|
| Watch for the session's end, and kill the run | A write can commit before the watcher knows. |
| Tie the whole run to one session | Leaving a group would restart all of a user's scripts, and so would a long outage. |
| Tie it to a session only while it holds a lock | Chosen. The coordinator does the fencing, and other scripts go on. |

## An atomic script that looks at its log

| option | verdict |
|---|---|
| Fail it | A mere `ls -l` would fail a script with the default log. |
| Always write logs within the transaction | Nobody could follow a running script. |
| Do so only after a conflict with the log | Chosen. A local copy keeps the log if that run fails. |

## A home that lasts only for the run

| option | verdict |
|---|---|
| Keep the submitter's `HOME`, or make the home read-only | Programs that need a cache there, such as Apptainer, would stop working. |
| Keep the folder on the worker | It would fill that disk, outside any quota. |
| Copy what is not hidden to the script's folder, and fail the script | Chosen. |
