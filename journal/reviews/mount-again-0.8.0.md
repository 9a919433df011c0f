# A second independent test of the mount

It covered the last fixes to [blind appends](../blind-appends.md) and to [outputs' ACLs](../bugs/outputs-files-keep-an-older-default-acl.md), and then looked for stale answers, parts of transactions and leaks with leases on.
Everything ran as root, with the development build, on one machine that had four to six times more work than cores.

## Found

| what | state |
|---|---|
| A withdrawn user could still write a job's output if its parent was made at publication, if it replaced a file, or if the right was taken by adding a narrower entry. | Mended. |
| [A log's reader missed its own mount's rewrite](../bugs/logs-reader-misses-its-own-mounts-rewrite.md) if another client then removed the file. The model found that. | Mended. |
| So it did, with no removal, if the rewrite was a copy that shared blocks. | Mended. |
| [Seven of 61 commands failed or wrote other bytes under `>>`](../bugs/appenders-output-cannot-seek-in-a-transaction.md) than in 0.7.0. | Mended for a file that the transaction has made. Open for an older one. |
| [`fdinfo` and `stat --cached=always` tell a blind append's size](../bugs/kernel-tells-a-blind-appends-size.md). | Open. |

**What the first fix costs.** The scheduler does not look up who is in which group. So a user who is given a new default entry while a job runs is kept out of its output if any group's entry gave more, whether or not they were in that group.
Publishing into a folder that does not exist yet takes one more request.

## What held

| trial | result |
|---|---|
| 61 commands with `>>` and `2>>`, to new and old files, under `run --mount` on both releases: coreutils, five compressors, tar, zip, awk, sed, Perl, Python, Java, Node, samtools, bcftools, bwa, SQLite, git, make, nohup and rsync | 52 gave the same bytes and exit codes. Two, of NumPy's, failed on both. An atomic script was tried with three commands, and behaved alike. |
| 28 ways to learn a size or a position beside a rival's append | 23 lost a conflict. One wrote nothing, and Perl's `tell` only counts its own bytes. The other three are the open bug. |
| 60 jobs: six kinds of output, each with no ACL, no change, two added entries, four withdrawals, and resumed with and without one | No output was closed unless somebody had lost a right. After the fix the withdrawn rights stayed only where `setfacl -k` had left the replaced output's own entries, which publication keeps. |
| 83 rounds of a change of mode, ACL, owner, groups, names or bytes. 25 had a mount or the worker paused, and 24 the coordinator killed or paused. After each, three users looked through their own mounts, `--all-users`, two running scripts each and sometimes `data`. | 1,074 of 1,077 views agreed with that user's under `--no-leases`. The other three, of one user, came within 4 s of their joining a group. In four further trials a join took up to 1.5 s to show, as the manual allows. |
| 80 mounted transactions each changed two folders, swapped a tree of deferred creates, and patched a file whose pages scripts shared. Mounts and the coordinator were paused. | None of 97,000 readings by two users' scripts and mounts was stale, or went back. |

`verify/mount-model/run --seed 730419 --seconds 300` failed before the mends. After them it held, through 16,207 steps and 71 faults.

In the first run of that last trial one mount was found unmounted a second after its start. Its stderr had not been kept, and the cause is unknown. It did not recur in 21 more starts.

## NFS

This machine's kernel has neither an NFS client nor a server, so the eleven bugs that [NFS is thought to share](../../README.md#open-bugs) have still not been tried there.

## Not reached

- `mount = true`, since task accounts may not open `/dev/fuse` there. Snakemake, mounts without root, network cuts and stopped clocks.
- The torn line's stress, and the three mends of the live node that have no test.
- By reading, a follower forgets that it owes a move if that move fails, as in an outage. It then keeps its old version until its mount next rewrites the file.
