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

## Not done

Arbiters and schedulers are still changed by files and restarts. The liveness of a change is checked by the simulator alone. The stall when a coordinator is retired was not measured.
