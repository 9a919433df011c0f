# Making files without waiting

Under `run --mount`, `tar x` waited for the coordinator for each create, mode and time. The bytes were [written behind](writing-through-a-mount.md#small-files-in-run---mount) already.
A create must be answered with the new inode's number and attributes, and must fail if the cluster would refuse it.

| option | why not, or what it costs |
|---|---|
| Reserve a range of numbers | It needs a new operation, and the mount would still have to work out groups, default ACLs and rights by itself. |
| Give the kernel numbers of the mount's own | `st_ino` would differ after the commit, and git records it. |
| **Foretell the answer from a precedent** | Chosen. |

A transaction numbers its inodes in order. And nobody else can see a folder that it has made, so a second create there, with the same mode, gets what the first got. A folder inherits the precedents of the one in which it was made, and a change of its attributes ends them.
So the mount knows no rule of permissions. Each deferred step ends by checking the number that was foretold, and any failure dooms the transaction. A wrong guess therefore costs the run, and never commits.

It holds only until a `pactfs` command joins the transaction, since that could take a number or a name. A plain `chmod` or `utime` of such a file is deferred too.

| `tar x` of 2,000 small files, in s | at a load of 60 | at 160 |
|---|---|---|
| before, optimised build, with the commit | 6.3, 3.8, 4.8 | 5.3 to 5.9 |
| after, development build | 1.6, 1.5, 1.6 | 2.0 to 2.2 |
| MooseFS | 22.7, 18.3, 19.7 | 20 to 22 |

The runs were alternate, on tmpfs, with 0.3 ms added to each round trip. Both systems kept three copies. A busy machine punishes each wait, and MooseFS waits for every file, so expect a far smaller ratio on an idle one.

The everyday mount is unchanged. Its `close` is still a commit.

## Reading, beside GlusterFS

| medians of five alternate runs, in s | GlusterFS | pactfs before | after | times as fast | aim |
|---|---|---|---|---|---|
| `find` with a `stat` of each file, on a new mount | 0.99 | 0.39 | 0.40 | 2.5 | |
| that walk again | 0.98 | 0.17 | 0.15 | 6.5 | 3 |
| `git status` again | 1.52 | 0.14 | 0.19 | 8.2 | 4 |
| `import pandas`, on a new mount | 3.81 | 2.51 | 2.26 | 1.7 | 1.5 |

The conditions were the same, at a load of 55 to 70. A row's runs differ by up to twice, so before and after are alike. Leases had met these aims already.
