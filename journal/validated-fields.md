# Validating every field that a transaction is told

## The problem

Two transactions that checked a file's [version](bugs/checked-version-is-not-validated.md), or its [count of links](bugs/checked-link-count-is-not-validated.md), both committed.
Those fields live in the row of activity, which every write merges into, and reading it noted nothing. Yet writers of different ranges must not conflict, and on a mount each of them looks the file up.

## The options

| option | why not, or why |
|---|---|
| Note the whole row. | Any two writers on transactions' mounts would conflict, and so would anybody with upkeep. |
| Count the links again at the commit. | That is a walk of all the file's folders, inside the sequencer. |
| Add a field to `Op::Stat` that says what is wanted. | The socket of a joined process encodes in format 1, which would drop it. |
| **Compare single facts by value, and let a caller say which fields it uses.** | `Op::Stat` validates everything, so a caller that says nothing is safe. `Op::StatFields` asks for less. A coordinator of 0.4.0 is sent `Op::Stat` in its place. |

The folders above a file's names are noted only once the transaction writes, so `du` of a tree of hard links costs what it did.

## Every answer

| told | how it is validated |
|---|---|
| kind, mode, owner, group, copies, coding, link target | the inode's row, as before |
| size, extents, notes, extended attributes, listings, snapshots, totals | their rows, as before |
| a file's version, also when an operation expects one | `Fact::Stat` |
| a file's time of access | `Fact::Stat` |
| its count of links, and that `Find` did not find it | `Fact::Stat`, `Fact::Home` and `Fact::Parent` |
| a folder's `version` | It no longer changes with the names. Validating it would have made `isdir` conflict with every new name. |
| the usage of all folders' quotas, and the inodes changed since a snapshot | They cannot be, so the transaction can then no longer write. No command did both. |
| times of modification and change, and a folder's other stamps, which any new name sets | They are exempt. |

`Op::Revalidate` gives a size that is not validated. Only the client's cache uses it, and it reports what it served with `HasRead`.

## What it costs old clients

A mount, `du` or `ls -l` of 0.4.0 sends `Op::Stat`, just as its `stat --json` does. An independent test showed that against a new coordinator these conflict with any write to the file.
The coordinator cannot tell them apart, and the alternative is the lost update, so they conflict until they are upgraded.

## Tests that changed

Three tests of the namespace asserted that a `stat` does not conflict with an overwrite or a link. They now make the same assertion of a caller that asks only for the size.

## The fault check

Its recorder now plays [duels](../verify/faults/load/duels.py) over the version and the count of links, through `batch`, `run` and a transaction's mount.
With `--minutes 0.7 --seed 1`, release 0.4.0 let both sides commit in all 28 duels, and the run failed. With the fix, one side lost in each of 25.
The time of access is not duelled over, and the second recorder plays no duels.
One test of the program asserted the same of a link, and now asserts the conflict. The recorded folders' answers are compared without the part of a folder's version that told of its names.
