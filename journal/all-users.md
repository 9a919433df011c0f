# One mount for every account

A login node has hundreds of accounts, and each had to mount for itself. One mount must give each caller its own user's rights on every call. The difficulty is that the
kernel keeps one set of names, inodes and pages for a mount, whoever asks. Linux 7.3. Choices without figures are reasoned, not measured.

## Who checks

`default_permissions` has the kernel check modes by the machine's groups, which need not be the cluster's, and costs a request for each part of a path. So we leave it
off, and the coordinator checks everything. That is safe because an everyday mount already lets the kernel cache no name and no stat.

## What accounts share

| | why not |
|---|---|
| everything, with the caller's rights on each request | an open file is read through one transaction, and written through one buffer, which would be one user's. Each file's mutex and the lock on names are held while the cluster answers. Every cache would need its own proof |
| nothing: a whole table of nodes for each user | a folder's name would flip between two nodes, and the kernel takes a name whose node has changed for removed. That breaks others' working folders |
| **only the nodes of what is not a file, and locks** | kept |

Each user is thus a private mount behind a router, and a cache that is added later is per user without anyone's thinking of it. The price is that accounts see each other as
separate mounts do. Locks would have been useless so, and therefore flush and revalidate as NFS's do. Files' names do flip, and `/proc/PID/exe` then says `(deleted)`.

The kernel opens a FIFO or connects to a socket without asking us, so a lookup is the only place to refuse. A failed lookup would break `ls -l` and `rm`. A FIFO of the stranger's own
would hang its opener. So a stranger is shown a regular file, whose `open` does reach us. We cannot tell a reader's lookup from a writer's, so sharing takes both rights.

## Attacking it

Two real accounts, `daemon` and `bin`. The attacks on rights are now tests (in `53304d3`): names, stats and pages that the other has just
used, passed descriptors, FIFOs, locks, and revocation with a file open. One got through: a folder that the caller could not read could be *opened*, though not listed.

For delay, one account attacked while the other wrote and read a small file. The machine was busy with other work (load 30 to 130), so only large ratios mean anything.

| the attacker | the other's median write, before | after |
|---|---|---|
| none | 10 to 12 ms | 24 ms, on a busier minute |
| 256 threads of `stat`; 64 of `mkdir` and `rmdir`, also in the top folder; 400 open files with writes pending; 4,096 locks; 2,000 threads waiting for a lock | 7 to 12 ms | |
| an account with no user, 256 threads of `stat` | **65 ms** | 19 ms |
| 16 streams of writes | **77 ms** | 29 and 35 ms |

The refused account cost a look-up of its name and a question to the coordinator for every call. Remembering the refusal would keep a new user out for a while, so it now has one question
under way at most. The streams filled the one upload window and connection that all users shared (`cae73ec`). Each user now has a client of its own, which costs what a mount of its own would.
Run alternately, twice, at load 80 to 110: 51 and 52 ms with the shared client, 31 and 28 ms with its own, and 16 to 20 ms with no attack. We did not find out what the rest is.
A stall did not spread. One account's `write` hung in the kernel on a buffer mapped from a paused filesystem, holding its file's lock. The other read, appended to, locked and renamed that same file
in 82 ms.

**A wrong guess.** From our memory of older kernels, a refused lookup of a cached name unhashes it, so one account could break another's `getcwd` just by asking after its working folder. We designed a repair,
and then could not provoke the fault on 7.3, so we did not build it. Older kernels are untested.

**Not done.** A user's session and state stay until the mount ends, however long it is idle. Nothing bounds the sum of all users' buffers. An account's name is remembered for a second.
