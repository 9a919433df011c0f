# A mount that never changes a file behind the kernel

## The problem

[The first mount](mount.md) had 19 open bugs, several of which lost confirmed writes. Most had one cause: another client's commit changed the size and pages of an inode that the kernel was using,
and FUSE has no atomic way to do that. Direct I/O, reading `/proc`, comparing pages and writing into other processes' memory each patched one consequence.
It was slow too: importing pandas took 9 s, and `tar x` three times as long as on GlusterFS.

## The rules

1. **A node's bytes and size change only by system calls on it.** A file's node stands for one version. When another client has changed the file, the next lookup gets a new node, and old descriptors keep theirs. So all I/O can use the page cache.
2. **Only the newest version can be written in place, by one mount at a time.** Each commit names the version that it replaces. Safety rests on that check, and the lease only spares writers its refusal.
3. **Appenders need no lease**, and commit at the true end. The kernel splits a write at pages, so appends commit only up to an `FSYNC`, which it never sends in the middle of one.
4. **When we need something of the kernel, we make a system call.** *The door* opens a node by a hidden name, to collect stores, to mark the end of a write, to follow an append, or to reload a file for a lock.
5. **A call by path costs one query, at its last name.** The kernel keeps folders' names for 100 ms, and each request checks that its folder is still at its path.
6. **An open file is addressed by inode**, through a signed handle that carries the rights that `open` checked.
7. **Uncommitted bytes are kept until their outcome is known.**
8. **`run --mount` is the same code, and commands are just another client.** It takes no lease, so tasks still overwrite parts of one file side by side. It has commands refused instead.

## What was rejected

These were measured on a throwaway model: a FUSE server with two mounts of one versioned store in memory.

| candidate | why not |
|---|---|
| Passthrough to a local file | It reads at 94% of local speed, but needs `CAP_SYS_ADMIN`. An unfilled range reads as zeros with no request, and writes send nothing. |
| One node, with pages recalled as in CephFS | A recall must drop pages and change the size of a live inode, which is the old cause. |
| The kernel's write-back cache | Writes of 8 KiB are 2.5 times as fast. But it sends whole pages, so tasks that write side by side would conflict. |
| Commits that wait for mounts to drop a name | Two mounts in one folder deadlocked 7 times in 72 changes. |
| A feed of changes | It saves load, but no round trip. |
| Leaving locks to the kernel | It gave one lock twice, on two versions of a file. |

Removing a rule from the model brought faults back: 381 torn records without rule 3, 152 failed links without the door, and 1,355 stale calls without rule 5's check. A `LOOKUP` that waited for the door deadlocked at once.

| failures in tries of 3 s, on two mounts | the old mount | GlusterFS 10.3 | the model |
|---|---|---|---|
| pages lost by `O_DIRECT` into a mapping | 6,452 in 20,480 | 0 | 0 in 229,376 |
| that, beside a truncation | 663 in 12,288 | 27,158 in 36,864 | 6,444 in 86,016 |
| passes that mixed versions | 53 in 217 | 278 in 370 | 0 in 221 |
| torn records in a shared log | 683 in 964 | 30 in 2,282 | 0 in 7,621 |
| confirmed stores lost | 0 in 115 | 238 in 477 | 0 in 5,989 |
| stale `stat` or `open` after a `close` | 0 in 89 | 209 in 212 | 0 in 8,559 |

## What the model left out

- **The door is a thread**, and not the model's child process. It first gives up its share in our descriptors, so if the mount is killed the connection closes and its wait ends.
- **Locks** are rows at the coordinator, and end with their session. A locked file's writes commit in that session, so a holder that has lost its locks can commit nothing more.
  Taking a lock reloads the node, as on NFS. Without that, SQLite's long-lived descriptor would never see another machine's commit.
- **An open for writing takes the lease, but gives way after 200 ms if it has not written**, and does not wait at all for a file that another client has locked. SQLite and `filelock` open for writing what they only read or lock.
- **A stale `open` gets one more try from the kernel.** On that try the lookup takes a snapshot, or keeps the lease, so that the open cannot fail again.
- **`cp`** arrives as `copy_file_range`, and becomes one `CloneRange` of up to 1 GiB. The existing `Clone` would not do: it makes a new inode, and the kernel asks for at most 4 GiB at a time.
  In every case but the plain one we decline, and the kernel copies the bytes.
- **The three corners of rule 5** stay by default. Closing them costs a query for each folder in each path, so that is left to `--max-age 0s`.

## Tests that were replaced

Each asserted something that the rules withdraw. All are in `crates/app/cli/tests/program/mount`.

| withdrawn | old test | its replacement asserts |
|---|---|---|
| An open file follows rewrites. | `mappings_and_sendfile_follow_commits` | `mappings_and_sendfile_share_their_mounts_writes_and_follow_only_appends_of_others` |
| | `an_open_file_follows_a_change_that_keeps_its_size_and_time` | `a_change_that_keeps_size_and_time_is_seen_by_the_next_open_and_by_no_earlier_one` |
| | `a_mapping_that_is_being_read_follows_a_commands_truncation` | `a_reader_keeps_its_version_whatever_commands_do` |
| | `readers_of_a_renamed_file_find_an_append_where_it_has_landed` | `an_append_lands_once_in_a_file_that_others_append_to_and_rename_and_its_reader_keeps_its_version` |
| Two clients write one file in place at once. | `a_write_at_the_end_goes_to_the_true_end`, `a_write_with_flags_of_its_own_goes_where_they_say` | the same, `_or_is_refused` |
| | `the_kernel_learns_where_an_appender_will_write` | `an_appender_that_has_missed_anothers_append_writes_after_it` |
| | `readers_of_a_removed_file_find_no_hole_where_another_had_written`, `nor_if_the_coordinator_was_slow_to_tell_of_that` | `a_writer_that_has_missed_an_append_is_refused_and_finds_no_hole_where_that_is`, `so_is_one_whose_lease_was_broken_while_it_heard_nothing` |
| | `a_store_of_bytes_that_another_has_just_overwritten_is_kept`, `a_store_to_what_another_has_appended_is_kept_however_slow_the_mount_is` | `a_store_to_a_version_that_another_has_replaced_is_refused_unless_a_lock_was_taken_first` |
| A mapping commits only the bytes that differ. | `a_store_under_a_lease_that_was_broken_is_reported_once`, `a_store_that_changes_nothing_is_not_refused_and_undoes_no_later_write`, `a_page_that_comes_back_unchanged_before_its_store_is_not_in_doubt` | `a_store_under_a_lease_that_was_broken_is_refused_and_undoes_nothing` |
| A command changes a file that is mapped. | `a_busy_mapping_undoes_no_commands_write_and_loses_no_later_store`, `a_mapping_undoes_no_commands_write_between_two_of_its_stores` | `a_command_cannot_change_a_file_that_is_open_for_writing_until_it_is_closed` |
| An outage loses writes. | `until_a_writer_knows_that_its_writes_are_lost_nobody_is_shown_the_file_without_them` | `writes_that_full_namenodes_refuse_are_still_shown_and_commit_once_there_is_room`, `until_its_writer_knows_of_a_loss_a_file_cannot_be_put_in_place` |
| | `an_outage_costs_an_idle_writer_nothing_and_its_readers_only_that_time`, `after_a_loss_others_wait_for_the_writer_to_close` | `an_outage_costs_a_writer_nothing_and_its_readers_only_that_time`, `writes_whose_close_has_failed_never_commit_later` |
| | `fsync_fails_if_the_cluster_is_gone` | the same, `_and_succeeds_only_once_the_bytes_are_safe` |
| A working folder is followed. | `every_kind_of_call_follows_a_working_folder` | `every_kind_of_call_in_a_working_folder_that_has_moved_is_stale_until_that_is_entered_again` |
| The mount mends and drops pages. | `a_mount_that_is_killed_while_it_mends_a_page_dies` | `a_mount_that_is_killed_while_its_door_waits_dies` |
| | `what_is_read_into_a_mapping_outlasts_the_dropping_of_the_very_page` | `what_is_read_into_a_mapping_outlasts_another_mapping_and_a_truncation` |

Two tests of mounts that wait for each other's leases became one, `two_mounts_that_rename_and_remove_do_not_wait_for_each_others_leases`.
`a_file_that_is_known_to_have_grown_is_not_asked_about_while_it_commits` counted the requests of code that has gone, and has no replacement.

Some tests kept their names, and changed what they expect:

- `what_one_mount_has_closed_another_sees_at_once`: a new open sees a rewrite, and an old one does not.
- `writes_that_are_yet_to_commit_do_not_hide_anothers_size`: a `stat` must have the other's append, but may lack its own mount's uncommitted one. The `open` that follows must have both.
- `a_folder_that_another_has_moved_can_be_moved_again_and_keeps_its_number` and two in `moved_folders`: a descriptor of a moved folder gives `ESTALE`.
- `mapped_at_random.py` takes its lock through the mount, and no longer on the local disk.
- `a_lost_write_stops_the_commit_even_if_the_command_ignores_it` loses its write to the transaction's limit, since a rename no longer loses one.
- `what_is_read_into_a_mapping_outlasts_an_open_a_stat_and_earlier_changes` reads a new source each time. It had dropped one source's pages by `fadvise`, and in one run of eight they stayed, so that its read did not wait.

[An independent review](reviews/changed-tests.md#the-versioned-mount-and-pythons-lost-files) lists the changes that are missing here, and what it restored.

Three reproductions of bugs that had been mended assert that an open file follows rewrites.

| reproduction | its replacement |
|---|---|
| `open-file-stays-stale` | `a_change_that_keeps_size_and_time_is_seen_by_the_next_open_and_by_no_earlier_one`, `a_reader_sees_one_version_of_a_file_that_another_mount_keeps_rewriting` and `no_stat_lacks_a_commit_that_came_before_it` |
| `mapping-stays-stale` | `mappings_and_sendfile_share_their_mounts_writes_and_follow_only_appends_of_others` |
| `open-file-loses-its-name` | `readers_follow_and_appenders_go_on_whatever_becomes_of_other_names`, which gives the reader and the appender a file each, since a node that has a writer follows nobody |

## What the tests found

- **No open file followed an append.** The row that says when a file was last rewritten was stored in its short form, which lacks that field.
- **A descriptor's writes were refused after another user's `chmod`**, because each commit also sets the file's time, and that did not honour the handle.
- **`cp -a` dropped extended attributes**, since those could not be set through a handle.
- **Any account could open another's FIFO** on a mount for all users. The kernel opens those without asking, so a lookup now gives a stranger a file in its place.
- **One test stalled all the others** for a minute. It held uncommitted writes through an outage, and each child that any test started closed a copy of that descriptor, and so waited for their commit.

An independent tester found these.

| what it saw | outcome |
|---|---|
| One program's appends landed out of order, and a truncation left an earlier append. Its descriptors were on two nodes, each with its own buffer. | Mended. A node begins a layer only once the others have committed. It cannot wait for the door, since two such writes would deadlock, so it waits for the seal that the door brings. |
| Two HDF5 programs each added a dataset to a new file, and in over 50 of 150 one was lost. HDF5 takes the size, then tries the lock, and starts afresh if the size was 0. On a disk that leaves microseconds, and here it left a commit's time. | Mended. A descriptor's first try at a `flock` is refused if the size has changed since the open. |
| SQLite lost a confirmed row when its mount was paused just before it removed its journal. It woke, and removed the next holder's. | Mended. A process that holds an exclusive lock changes names in the lock's session. `tgkill` with no signal tells whether a request's thread is that process's. Fencing the whole folder or mount would let one daemon's lost lock stop everybody. |
| An appender that took a lock kept its old size, so a table got two headers. | Mended. It is reloaded like any other. An append that meets the reload makes the node diverge, and does not fail. |
| `O_TRUNC` through `/dev/fd` did nothing if that descriptor had seen the file empty. | It now gives `ESTALE`. |
| An account could run a program that only its owner may. | Mended. |
| A hole that was punched over uncommitted writes at the end committed a shorter file. | Mended. The layers' own test compared only what they show, and now also the size that their operations leave. |
| The bytes of a refused write were read back. The kernel copies them into its pages first. | Mended. The door drops the node's pages before the answer. |
| A read beside a truncation on its own mount got a page of zeros. The kernel keeps the old size until it has our answer, and pads a short read. | Mended. Such a read waits until the door sees the new size. Serving the old bytes would not do: a read that came late would leave them in the cache, past the end. |
| An older descriptor's append waited 30 s for an idle writer of the same mount, which waited for that append before it gave up its lease. | Mended. |
| A reader of a growing file got its last page's padding, when another program's lock reloaded it. | Mended. A reload now writes the rest of that page first, as following does, and drops no page if the file has only been appended to. We first tried dropping the pages before the kernel heard the new size. Zeros still showed, since a reader brings the last page back at once. |
| A lock does not reload a descriptor of another version. | The contract: that reader keeps its version. |
| A lock reloads the file for a program that opened the same version and takes no lock. | [Mended later](locks-and-readers.md). At the time: pages belong to a node, and cached reads send no request, so that reader can be neither spared nor told. Refusing the lock while it is there would hang `flock f` beside an open `f`, and fail SQLite beside an idle connection. |
| `tail -F` shows nothing more once another client has emptied the log. | [Mended later](locks-and-readers.md#tail--f-after-a-truncation). We thought that it would notice only a new inode number, and programs that compare those would then take their own file for replaced. |

One failure of `an_outage_costs_a_writer_nothing_and_its_readers_only_that_time` on a busy machine was a real bug. To settle a commit in doubt the mount aborted it, and took an abort that got no answer for a transaction that had been forgotten.
It then gave up writes that it could have kept, and said so. It now asks for the outcome first.

One failure of `random_stores_and_writes_on_three_mounts_agree_with_a_model` was a real bug too: under a lock, `msync` took 60 s and gave `EBUSY`, and the store was given up. A lock can bring an older node up to the version
that a newer one has, which retires the newer. Its stores then waited for the other's lease, as an older node's appends must, while that lease was kept for those very stores.
They now wait only for a node that has writes of its own. The steps of `a_store_under_a_lock_does_not_wait_for_an_idle_descriptor_of_the_same_version` gave that `EBUSY` on the program from before.

### A second independent tester

| what it saw in 0.2.0 | cause and mend |
|---|---|
| Renaming a log that two mounts appended to tore 36 of 9,797 lines. | A rename sealed the file's other nodes in the middle of a write. It now waits for the door's seal. The first such wait took 7 s, since the door had yet to find its folder, and the rename had locked the top one. So an appender's `open` now has it found. |
| With `--max-age`, an `open` gave old bytes or an old size, and a `stat` lacked the mount's own append. | An open trusted its lookup, which had asked nobody. It now checks name and version. The kernel keeps nothing of a node while another version is being written. |
| `program > tmp && mv tmp result` left an empty result, over a quota. | Only the program's exit heard of the loss. The next rename or link is now told. |
| An unlock succeeded after its writes were lost, and a reader's lock failed for that loss. | Now the first fails. The second reloads the node once its writers have gone. |
| A store to an outdated mapping cost the newest mapping its lease and its stores. | That store will be refused anyway, so it now disturbs nobody. |
| Two descriptors under their own range locks each had a write accepted, and one was lost at `close`. | Locks had given two nodes the same version. The first one's writes now commit before the second is secured, so the second's write gets `ESTALE`, as on two mounts. |
| A revoked user read and stored through another user's descriptor. | A node has one base, and the kernel picks any descriptor for a write-back. We now ask about the others, at most once a second. |
| With `--max-age`, `unlink` missed a new name. | The contract: a `LOOKUP` does not say what it is for. The guide now says so. |

### Zeros in a growing file

On a busy machine, 1 of 69,985 reads beside another mount's appends had zeros. It did not come back in 750,000 more on 0.2.0, so the cause is reasoned from how the kernel works.
The door gave the kernel a new size in the answer to a `futimens`, and the kernel then drops every page. A reader that already holds the last one reads the size afterwards. If the file has grown again by then, it copies that page's padding.
A stat could bring the new size too, after which the kernel clears the end of a page with no lock held. Now the door grows a file only by writes, and no answer has a size that it has yet to write. A test checks that no page is dropped.
