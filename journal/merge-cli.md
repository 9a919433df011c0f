# Reuniting the program: folders, keys and benchmarks

`abba8b6` (release 0.1.0) and `53304d3` each refused the other's data folders, and each had its own `user revoke`.

## A folder with no mark is format 1

`53304d3` refused an unmarked folder, and wrote its mark before the store or the log had been checked. `DataFolder::claim` now locks, reads the mark, lets the
store or the datanode check its own files, and only then writes the label and the mark. A mark that is ruined, or cannot be written, no longer stops a node: an absent one
already means format 1, and the namenodes say which format is in force. Only a format that is too new is refused.

**0.1.0 reads no mark, so it would have opened a finalized folder** and left the usage rows stale. Three ways to stop that:

| way | why not, or why |
|---|---|
| a new number for the store and the log | It needs a rewrite of the log's head on three machines in step, for a folder whose bytes have not changed. |
| a warning in the manual | It protects nobody. |
| a note in the folder's label | Chosen. 0.1.0 checks the label first, refuses it, writes nothing, and quotes the note in its message. |

A namenode marks its folder up to 200 ms after its store has the new format. One that is killed in that time, and is then started with 0.1.0, is not refused.
An [independent review](reviews/merge.md) showed that this spoils the usage, so the commit itself now stops that release.

0.1.0 also refuses unknown fields in `cluster.toml`. So `mounts` and `removed` moved to `other-names.toml`, or one `node rewrite` would have closed the way back.
`verify/first-upgrade` goes up, back, up and finalizes with the two real programs, with a running and a resumable job at each step.

## The record of format 1

`scripts/record-format` ran 0.1.0's program. The record is 1.1 MB, nearly all of it the 160,000 extents that a copy needs before it is staged.
The cluster is killed while a second such copy is half staged; a test starts one namenode alone to prove that the kill came in time. The expected answers are
what 0.1.0 itself printed when it went on from the same folders. The test keeps the recorded keys, and changes only the ports.

Two wrong guesses. The first test asked its questions with the worker up, and the running job removed a file between `ls` and `cat`. And with two slots the
recorder hung whenever the held task started before its sibling.

The schema of format 1 lists only what is stored. Its messages were never those of 0.1.0, and listing them would have had every change to the wire record format 1 again,
which is how a change to a row would get blessed unseen.

## Revoking, and adding users

The released commands keep their meaning: with `--dir`, `user revoke` and `node revoke` change the nodes' files. Without it they use the registry. `53304d3` had given
`node revoke --dir` another meaning, only checking the name, and that is gone; the folder beside `--cluster` still does it.

`user add` must learn the generation of a name that was revoked, so it cannot be wholly offline. It makes one try at each namenode, and writes an unregistered key if none
answers or format 1 is in force. It asks the coordinator for the format, since a node's own answer lags its store. Registering gives every key of that name the
groups that were typed, which 0.1.0 did not do. With namenodes up but no coordinator it waits out its timeout, and then does the same.

## `bench` is a program of its own

It is a second binary of the same package, so one `cargo build` or `cargo install` gives both, and tests find it. `pactfs bench` and the tasks' `pactfs bench-task` hand over
with `exec`, which costs each of the night's tasks one more start of a program; that was not measured. The allocator became a crate, so that both measure with the same one.

## Tests that were replaced or removed

| test | what became of it |
|---|---|
| `backups.rs`, `mount/all_users.rs`, `transfer::a_backup_gives_back_…` | Removed with their features. |
| `upgrades::the_recorded_folders_of_each_format_are_read` | `recorded_folders.rs`, which also removes, writes, finalizes and recounts. |
| `upgrades::a_folder_that_is_too_old_or_too_new_is_refused_and_left_untouched` | No format is too old now. `a_folder_that_is_too_new_or_anothers_…` and `a_folder_whose_mark_is_lost_or_ruined_…` replace it. `old_folders.rs` is as released. |
| `benchmarks::a_bare_night_runs_whatever_the_program_is_called` | It now also needs `pactfs-bench` beside the renamed program, and checks the message without it. |
