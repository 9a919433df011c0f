# Following our own instructions

There were two trials. This is the first; [the second](#the-second-trial) tried most of what it could not.

We followed the README, the examples, the Python page, the deployment guide and the runbooks from a fresh clone (944d8a0 and the
commits just after), on Debian 12. The machine was busy throughout, at a load of 50 to 160 on 32 cores.

## What was tried

| | as | result |
|---|---|---|
| `scripts/demo`, with nothing built | root | right; 3 min 17 s, with 8 compilers at a time |
| the README's commands, the four example jobs, both mounts, and the Python page's examples | an ordinary user | right |
| the program's 142 tests, Python's 218 with the browser's, and a short fault check | an ordinary user | passed; one that needs root says that it is skipped |
| a Snakemake workflow of bwa, samtools and bcftools | an ordinary user | the same calls on a local disk and under both mounts; again at 87fecd9 |
| `pip install` from a git address, and completions in bash, zsh and fish | root | right; zsh's were only loaded |
| the deployment guide, on a network namespace and a host name for each of 11 machines, with the units' own commands | unprivileged servers, and task accounts | a small night was right, and so was the bwa example |
| runbooks there: one namenode's disk lost, then two; `declare-lost`; adding a namenode, a scheduler and datanodes; removing a namenode; draining, emptying and forgetting datanodes | | each ended as it says |

## Stumbles, all mended

- When rustup could not be downloaded, the set-up ended with curl's error and no next step.
- With no coordinator, `status` said "0 live" datanodes and "0 under-replicated" blocks. It knew neither, and now says so.
- Its advice named `pactfs cluster start nn3`, which lacks `--dir`, and is no use on many machines.
- `dashboard` printed a link to a stopped cluster without a word.
- Debian's Python refuses `pip install` outside a virtual environment.
- `verify/faults/run` looked for the program in `target/` whatever `CARGO_TARGET_DIR` said (found by reading).
- The guide did not say where the program comes from, or that the top folder starts open to all. There was no runbook for schedulers,
  workers, users' files after a change of roster, or a new version.

## The suite on two cores

`taskset -c 30,31 scripts/test` passed at its one try, in 23 min 37 s, on cores that other work was also using. The test programs and the
Python package had been built; the release program had not, and took 11 min 14 s of that. The program's 142 tests took 464 s.

## Not tried

- **Installing Rust, and `sudo`.** The machine cannot reach rustup's site, and has no `sudo`. Both paths ran only against stand-in programs,
  so the ordinary user ran programs that root had built, and neither of the README's two commands from start to end.
- **systemd**, which was not running. Nor was the runbook for a full disk, or a change of version.

## The second trial

At 197fb5f, on a machine at a load of 30 to 90.

| | as | result |
|---|---|---|
| `scripts/demo`, from a fresh clone and an empty home | an ordinary user, with Rust 1.95 on the `PATH` | right; 5 min 32 s, with 8 compilers at a time |
| the README's commands, the four example jobs, both mounts, `pip install` and the Python page, and a scrape of `/metrics` | that user | right |
| runbooks: a namenode's disk lost, a cold start with one missing and `declare-lost`, retiring and adding a datanode | that user | each ended as it says, but for the second stumble below |
| the deployment guide under systemd 252, on a minimal Debian 12 in one emulated machine: 11 units, a second disk, task accounts | root, and a user | see below |

Under systemd every unit started. Three example jobs were published, and a task with `mount = true` ran under its own account and could not
read its worker's key. A namenode, a datanode and the worker came back by themselves after `SIGKILL`. After a reboot the cluster formed,
`fsck` was clean and the unfinished jobs were taken up. **The guide's small night did not finish there**: `bench` gave up after no scheduler had
answered it for 60 s. We put that down to the emulator, where the k-mer example took 84 s instead of 0.2.

| stumble | mended by |
|---|---|
| **A datanode in a folder made by hand, as the guide's second disk is, wrote files that every account could read**, tasks' too. Only folders that the node or systemd had made were closed | closing all that a node makes (f5f5bb8) |
| `admin forget`, straight after the datanode was stopped, said that it was still running | saying to wait, there and in the runbook |
| The mount's example mounted over `~/pactfs`, where a clone is likely to be | another name |

### The tests, on a bare system

`scripts/test` ran on the program of `f6d2868`, from a fresh clone, as an ordinary user with `sudo`, in a minimal Debian 12 that had only git and a copy of Rust 1.95.
The set-up installed the compiler, Python, the mount's tools and the browser by itself. The machine was at a load of 50 to 550.

**It failed at first**, in the test of fragmented ranges, and again when we watched that test. Alone it takes a second. Among 31 others it took 40 s for 1.5 s of
CPU, waiting for locks on memory, we think behind their forks. It had one thread, so its session was not renewed, and rightly expired. Since `2a9959b` it renews on
a second thread, as the program does.

Then all passed: 534 Rust tests, of which two said that they take root and were skipped, the checker's 55, both short fault checks, and Python's 237. Without root the
fault check mounts nothing, and cuts neither networks nor power. Once built, the whole passed again on two busy cores, in 9 min 9 s.

## The third trial

At `ef8a573`, as an ordinary user with an empty home and a copy of Rust 1.95, from a fresh clone, on a busy machine. Nothing stumbled.

- `scripts/demo`: 4 min 22 s with 10 compilers at a time at `35051ea`, and right again once rebuilt at `ef8a573`.
- The README's commands, the four example jobs and both mounts. At `35051ea`, `pip install` and every example of the Python page.
- Runbooks: a namenode's disk lost, an arbiter down, a cold start with `declare-lost`, and retiring and adding a datanode.
- The deployment guide's keys and checks, with a small night, on loopback addresses. A shell started the nodes, with no systemd and no task accounts.

A change of version was tried as root, from `f6d2868` to `46460fd`, and [found a bug](last-review.md#from-ee60aef-to-ef8a573) on the way.
Still not tried: installing Rust, and by hand a full disk.
