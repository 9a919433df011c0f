# A cluster from `init` starts with its top folder closed

**The problem.** The top folder began as `/tmp` does, and the deployment guide closed it only after the first user had a key. A user who made `/home` first owned the folder above everyone's.

| option | why, or why not |
|---|---|
| A field in the namenodes' files | Release 0.1.0 refuses a file with a field that it does not know, and a cluster may go back to it. |
| Always closed, and `cluster up` runs `chmod` | It must know that this start made the filesystem, or it reopens a folder that somebody has closed. |
| **Closed, unless the founding namenode has `--open-top-folder`** | Chosen. The mode is written with the filesystem, so there is no window, and no existing cluster changes. |

`cluster up` and the fault checks pass it as a variable, since they may start an older program.
