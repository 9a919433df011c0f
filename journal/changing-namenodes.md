# Changing the namenodes of a running cluster

## The problem

The list of namenodes was in every file. Adding or removing one meant restarting every node, and giving every user a new file.
Only rule (c) of [the protocol](../verify/model/PROTOCOL.md), the cold start, counts that list. So the danger is a group that takes itself for every namenode, and is not.

## Options

| option | verdict |
|---|---|
| Processes read their files again | Every user still needs a new one, and nothing orders the changes. |
| The list is only a row | A namenode that is no member does not have the row, and those are the ones that could start from cold by an old list. |
| The command tells each namenode | Two commands could make two lists of one version. |
| **A row orders the lists, and each namenode keeps the newest in a file** | Chosen. Rules (a) to (c) stay as they were. |

One step is not enough. If `d` may be a member as soon as `a` has heard of it, the loss of `a`'s disk lets `a`, `b` and `c` start without `d`'s commits. Hence the barred state.

Only namenodes store the list. The rest get it in the answers to long polls that they already make, and ask an arbiter when every namenode is silent.
That made a file on each datanode needless, and serves users too. A file whose namenodes and arbiters have all gone no longer works.

## What the checks found

The model passed 15,000,000 random schedules. It catches three new mutants at random, and two only by a hand-written schedule.
A sixth, in which a proposal outlives its list, survived 3,000,000 schedules and was taken out. The code keeps that rule.

The simulator's `--members` failed 10 of its first 71 seeds. None was a loss or a wrong answer:

- A cold start in the middle of a join waits for the newcomer, whose file was written only at the end. It is now written first.
- A client that asked only for `status` never learnt of a new coordinator, since the old one still answered.
- Arbiters at first ignored a SEAL under an earlier list, as namenodes do. When the only namenode that knew the newest list lost its disk, the arbiter blocked every view.

A later review, and 1,000 new seeds with 5,791 changes, found nothing in the election. The review found that a restore brought back its backup's list, with namenodes that had been retired since. That row is now left out.

A later seed found that a copy of a request to join, delayed for some seconds, put back a namenode that had been retired meanwhile. It stayed listed and barred, so a cold start waited for it.
A request now quotes the version of the list that it starts from, and takes no step from any other.

Of the two planted bugs, seed 2 caught `members_list_forgotten`. `members_no_referral` was missed by 200 seeds, because retired namenodes ran on in the simulator, and referred callers themselves.
Most runs now end with one more restart, without them, and new clients read everything. Then 24 of 50 seeds caught it, and 300 passed without it.

On a local cluster of a development build, on a busy machine, 16 writers appended and small nights ran back to back, all with the first client file. Nine namenodes joined and nine were retired: three coordinators, three other members, and three just killed.
The longest write took 0.23 s, against 0.10 s before the first change. None of 40,713 appends failed or was lost, six nights were right, and no other node restarted.

The fault check's seed 17401 killed a `node retire` after it had saved the folder of keys. The namenode was retired, but each further try said that it "is not a namenode", and exited 1.
The command now accepts a name that the folder has removed, and removes its file if that is left. The folder does not keep such a name's role, so a removed datanode's is accepted too, and no namenode leaves.
An independent reading added that such a slip also marks the folder's list as kept by the cluster. Namenodes are then changed only by `node join` and `node retire`.

## Not done

Arbiters and schedulers are still changed by files and restarts. The liveness of a change is checked by the simulator alone.

After a restore the list is of version 0 again. A retired namenode that was never told so, and still runs with its key and its disk, would then give the others its old list. The runbook says to stop those; nothing enforces it.
