# One path, a named account, and a mount for each script

A trial of real pipelines found three things that a worker lacked.

- A task saw the filesystem below its worker's folder, so CRAM headers and staged links recorded a path that was soon gone.
- Its account had no entry in `/etc/passwd`, and Apptainer refuses to start without one.
- A batch script needs an everyday mount whose writes stop when its run is given up. At 600 scripts a second on 16 slots, each has under 27 ms.

All numbers here are from a machine of 32 cores with a load of 20 to 90 from other work. Trust the counts more than the times.

## One namespace for each supervisor

| option | verdict |
|---|---|
| Make the site path a symbolic link to the view | `realpath` gives the worker's path again. Not tried. |
| A mount namespace for each command | It copies and tears down the mount table each time, and would build the stand-in below each time. Not tried. |
| **A namespace for each supervisor** | Supervisors are pooled, so a command costs one mount and one unmount. The unmount takes 0.24 ms, and comes after the report. |

A supervisor serves only commands that ask for its kind of namespace. Otherwise what a plain task saw would depend on which task had run before it.

The default site path is `/pactfs`, and `cluster up` must not make that on somebody's laptop. So a supervisor builds a stand-in for `/`, as snapd does: a tmpfs with a bind mount of each
entry. It enters that by `pivot_root`, since after `chroot` the kernel refuses the user namespaces that containers need. The price is that `rename` fails between top-level folders, so the guide tells operators to make the folder.

For the account we cover `/etc/passwd` and `/etc/group` with copies. An NSS module would have to be installed on each machine, and static programs would not use it. The kernel removes
a mount when the file under it is replaced, so a `useradd` takes the name from every running task. The supervisor puts it back at its next report, within 5 s.

## What a task pays

4,000 tasks of `true` under accounts on 16 slots, three alternating runs of each release. System calls are from 1,000 tasks under `strace`, and include the executor's and the command's.

| | system calls | CPU ms: executor | CPU ms: supervisor and command | tasks a second |
|---|---|---|---|---|
| 0.3.0 | 571 | 1.01, 1.00, 1.28 | 3.70, 3.42, 3.75 | 1,054, 755, 623 |
| now | 463 | 0.93, 1.08, 1.63 | 2.89, 3.01, 3.62 | 1,082, 750, 563 |
| 0.3.0, with `data` | 572 | 1.14, 1.05, 1.39 | 3.67, 3.43, 3.95 | 1,154, 720, 620 |
| now, with `data` | 479 | 1.15, 1.30, 1.75 | 3.15, 3.30, 3.61 | 893, 655, 567 |

We expected a small cost, and the count fell. The entry takes four calls. But bash looks its account up as it starts, and for an unknown one the C library goes on to
the next source in `nsswitch.conf`: `bash -c true` makes 202 calls without an entry, and 101 with one.

The site path adds about 15 calls and 0.1 to 0.5 ms of CPU. With `data` the rate was lower in all three pairs, by 9 to 23%, while the load was rising.
So we alternated jobs with and without `data` on one cluster. Four of each averaged 742 and 1,086 tasks a second, but sixteen shorter ones of each had medians of 737 and 702. The unmount waits for
the kernel's RCU, which takes longer on a busy machine. This has not been timed on a quiet one.

## Who serves a script's mount

| option | verdict |
|---|---|
| `pactfs mount` under the account | It needs a key that the script could read, a `/dev/fuse` that accounts may open, and new connections for each run. |
| One mount for each user on a worker | Runs would share pages and uncommitted writes, so one could not be fenced alone. |
| **One for each run, served by the executor** | The supervisor mounts, and passes back the device and the top folder. The client has only the run's warrant. It lasts through a restart as `data` does. |

Only the last was built. A namespace outlives a run, and a process can keep a descriptor of its root, so the mount itself refuses other accounts.

Each run has a session of its own, because locks and leases belong to a session: two scripts that shared one could both hold a lock.

An array of 1,500 scripts of `true`, each with its log, on 16 slots:

| | scripts a second | ms on the worker |
|---|---|---|
| as built | 643, 741, 576 | 17.2, 17.1, 22.0 |
| with each session opened ahead of its run | 742, 666, 551 | 16.8, 18.1, 22.0 |
| without asking for the site path | 697, 548, 661 | 18.2, 23.0, 18.8 |

Neither trial gained anything that we could measure, so neither was kept. Of the 17 ms, the folders and the socket take 3.7, the mount 2.4, and the process 11, which includes the two commits that open the session and
make the log. From `sbatch` to the first command took 19 to 27 ms. An earlier run under `perf` gave 466 a second, 375 when each script printed a line, and 28 to 67 ms.

## Logs of an atomic script

They must commit outside its transaction, and their paths may lead through links or onto the worker's disk. If the executor opened them, root would be following a user's path. So each is written by a `cat` under the same account, in a
supervisor with an everyday mount. The logs are made before the snapshot is taken, so that a script can list its own folder, and are whole before the commit is sent.

## Commands in a script

Forwarding a command's connections to the cluster would have shown it tickets that carry the worker's identity. The worker lends it a transaction instead, which it joins as a task's commands do. The cost is that only the file
commands and `pactfs run` work this way.

## What went wrong

- A link to `/pactfs$PACTFS_OUT/a` was published, and dangled. The check for such links knew only the path in pactfs.
- A script that was submitted by a script inherited that run's `TMPDIR`, which was then removed.
- Apptainer built its image, and could not mount it, since accounts may not open `/dev/fuse` on the test machine. The test has it unpack the image instead, so mounting one is untested.
- The FUSE library logged a warning for each `isatty` on a script's log.
