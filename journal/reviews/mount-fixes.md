# An independent review of the mount's fixes

## What was tried

All 23 reproductions of the mount's bugs exit 0.

**Random calls against a model.** Four processes on two mounts took turns at opening (with `O_TRUNC`, `O_APPEND` and `O_SYNC` too), reading, writing,
`sendfile`, loads and stores through mappings, truncating, syncing, `chmod`, links, renames, removals and listings, while pages and names were evicted from
the kernel. Each answer was compared with a model of byte arrays and names. Before a file passed to the other mount its writers synced, and the other asked
for a stat. Beside that, six processes ran freely on one file: each wrote and stored a counter of its own in one shared page, appended, linked and evicted,
and checked its own counter, the others' confirmed ones, the size, and that the end held no zeros.

| run | calls in turn | free calls | differences |
|---|---|---|---|
| before this review's fixes | 8,400 | 5,600 | one bug, twice |
| after them | 30,000 | 19,000 | none |
| after them, while coordinators and datanodes were killed or paused ten times | 27,000 | 19,000 | none |
| under `run --mount`, through a failover, before the fixes | 23,000 | | none |

**Not tried:** full disks and killed mounts beyond the reproductions, cut links, folders that move during the random calls, mappings of over 256 MiB,
accounts other than root, and other kernels than 7.3.

## What was found

- Fixed: [a reader that truncated in opening](../bugs/truncating-reader-gets-estale.md), [stores that commands did not see](../bugs/run-mount-hides-stores-from-commands.md),
  [memory for a nameless file](../bugs/nameless-file-grows-mount-memory.md), and [two refusals](../bugs/mount-refuses-late-or-with-wrong-number.md).
- Open, and new with the fixes, though less bad than what they cured: [a store of an outdated byte](../bugs/store-of-an-outdated-byte-is-lost.md), and
  [padding in `sendfile`](../bugs/sendfile-can-copy-padding.md).
- Open, and older: [a rename just after a commit](../bugs/rename-just-after-commit-fails-reader.md), and [a working folder that has moved](../bugs/moved-working-folder-is-stale.md).

## Tests that the fixes changed

| test in `mount/growth.rs` | verdict |
|---|---|
| `only_later_opens_see_a_mapped_file_grow`, now `every_descriptor_sees_a_mapped_file_grow` | As strict. It demanded the old size, which was the bug, and demands exactly the true bytes. |
| `a_descriptor_that_has_mapped_a_padded_page_cannot_write_past_it`, now `..._can_write_past_it` | As strict. It demanded `ETXTBSY`, and demands the write and every byte after it. |
| `a_file_does_not_grow_until_whoever_changed_its_mode_has_moved_on`, now `a_file_grows_for_all_though_...` | As strict about sizes: it demanded an old one, against the promise that a `stat` sees every commit. It no longer guards against a `chmod` that stalls for a second, which is part of the open bug in `sendfile`. |
| `a_mapping_shows_what_a_writer_on_another_node_overwrites` | Only renamed. |

The other changes add a field to a request, an operation to a script's parser, or make a helper public.

The new tests were read for timing, and for descriptors that another test's child could flush; none depends on either. All the mount's tests passed twice
on two cores of a busy machine, and those that look for zeros over 40 times.

## A second review: moved folders, late answers and doubted stores

All 23 reproductions exit 0 again, and so do those of the moved working folder and of the rename after a commit. The first one of the outdated byte now gets `ESTALE`.

**Random calls**, as above. In the last two runs every path was relative to a descriptor of a folder that either mount moved about every 80 calls, half the time with a decoy in its place.

| run | calls in turn | free calls | differences |
|---|---|---|---|
| before this review's fixes | 64,000 | 38,000 | 7 false `ESTALE`s, each to all three processes of a mount |
| before them, while nodes were killed or paused 12 times | 27,000 | 19,000 | 4 such |
| after them | 30,000 | 18,000 | 1, to one process |
| after them, while nodes were killed or paused 14 times | 35,000 | 20,000 | 3, each to one process |

No byte, size or name differed. The errors are a difference that the documents did not list before, and are [open](../bugs/idle-store-is-refused.md).

- Fixed: [a hole in a removed file](../bugs/removed-file-shows-a-hole.md), and [lookups answered from an earlier call](../bugs/lookup-answered-from-earlier-call.md), but for
  [`O_PATH` and `readlink`](../bugs/path-descriptor-sees-old-folder.md).
- Tried and not kept: [lowering the kernel's size by a `stat` of the mount's own](../bugs/sendfile-can-copy-padding.md).
- **Only read:** what `Find` gives for a guessed number, and what it costs the coordinator. **Not tried:** random calls with cut links or full disks, or under `run --mount`.
- After the fixes, two minutes of `verify/faults/run --seed 6003` with full disks, a cut link and killed namenodes held every promise.

| changed test | verdict |
|---|---|
| `bugs/open/store-of-an-outdated-byte-is-lost` | Sound. It shows the part that is left, and exits 1. Its old case is in `outdated_pages.rs`. It takes an error from `msync` for a cure, which breaks no promise, but `paint_beside` would then fail. |
| planted bugs 8 and 11 | As strict. Only a line of context changed, and both apply. They were not run. |

This review changed how the rival in `late_answers.rs` is told when to strike, to add a third condition. The two older tests use the same conditions as before.

## A third review: leases

**The leases stay.** No synced byte was lost to them, and nothing hung.

**Random calls** by nine processes on three mounts, against a plain model of three files: stores, `pwrite`, either of them from another file's mapping, loads, `sendfile`, `ftruncate` to the same size, `fchmod`, links, renames of other files,
eviction, reopening, `pactfs write`, and transactions that write two of the files.

| run | calls | differences | slowest call |
|---|---|---|---|
| before this review's fixes, with every store synced | over 2,000 | none | 0.2 s |
| before them, with stores left unsynced | few | all nine processes met wrong bytes | |
| after them, likewise | 11,700 | none | 0.3 s |
| after them, through 34 kills and pauses of the coordinator, pauses of a mount and restarts of the cluster | 9,400 | none | 2.1 s |

- Fixed: [mixed bytes](../bugs/unsynced-store-mixes-with-later-write.md), [a refusal that rested on a clock](../bugs/slow-thread-refuses-a-store.md) and [leases after a `chmod`](../bugs/queued-leases-outlast-the-right-to-write.md).
- Narrowed, and open: [a `read` into a mapping](../bugs/read-into-a-mapping-is-lost.md), which is older than the leases.
- These worked: SQLite in four processes with `mmap_size`, with and without its log; running a program; 200 processes that store all over 64 MiB on two mounts; mapping and removing on full namenodes.
- A paused holder kept that file's writers, and `put` over it, waiting for 20 s, and for 25 s across a failover. Its `msync` then failed, as it should. Other commits and a snapshot did not wait.
  But a writer with a `--timeout` of 10 s got `EIO`, and on a waiting mount a rename made an unrelated `stat` wait 18 s. The documents now say so.
- **Only read:** a user has at most 20,000 leases. On full namenodes each one taken counts against his allowance, as a transaction does. A commit that waits for one lease keeps its other files from being leased, even if its user has since lost the right to write them.
- **Not tried:** leases beside jobs, repair or compaction; random appends and truncations beyond those of `mapped_at_random.py`.

| changed test | verdict |
|---|---|
| `a_store_that_may_have_been_missed_is_reported` | Its replacement was weaker. It stored after the other's write, where the old one stored before it, and in the old order two cases gave mixed bytes and no error. All five are back, in `a_store_that_was_not_synced_comes_before_anothers_later_write`, which demands the right bytes. |
| the other new tests of `outdated_pages.rs` | The programs of four were run on `4fc7029`, and fail there. That of the forgotten file passes there, since it guards against a mistake in the leases themselves. |
| planted bugs 6, 8 and 11 | As strict: only context changed. The mount's five apply, and still break what they say. They were read, and not run. |

## A fourth review: what drops pages

- Fixed: [two removals that waited for each other](../bugs/two-removals-wait-for-each-others-leases.md).
- Narrowed again, and open: [a `read` into a mapping](../bugs/read-into-a-mapping-is-lost.md). Twelve things were done to a file while such a read waited. Seven lost its bytes before, and three still do.
- **Random calls** by four processes on two mounts, against a plain model of three files: truncations to any size, stores, writes, appends, loads, `sendfile`, opens, stats, mapping again, `pactfs cat`, and stores under `run --mount`.
  Each process had a file to itself for a few calls, and synced only after the last. With this review's fixes, over 4,000 calls met no difference and no error.
- **A mount stored to a file for 80 s** while twelve tasks wrote it through `mount` and read it through `data`, a datanode was killed, and the file was compacted. No task was tried twice, no `msync` failed,
  every byte was right, and no block was left short of copies.
- **Only read:** the second look at a queued lease's path. **Not tried:** these random calls with faults, or with truncations that overlap other calls.

| changed test | verdict |
|---|---|
| `a_store_that_was_not_synced_comes_before_anothers_later_write` | As strict as `a_store_that_may_have_been_missed_is_reported`. It has the same stores and writes in the same order, each ended both by `msync` and by `close`, and demands exact bytes where that took an error. That a doubt is told only once is checked by `a_store_under_a_lease_that_was_broken_is_reported_once`, for `msync` alone. |
| `freeze`, in the same file | As strict. It only passes over threads that have ended. |
| `bugs/open/read-into-a-mapping-is-lost` | Changed by this review in `4bdc91d`, and checked by another, independent one: as strict. Only the trigger changed, from an `open` to an `mmap`, and it demands the same bytes. The old script now exits 0 and the new one 1. The old case is the first of `what_is_read_into_a_mapping_outlasts_an_open_a_stat_and_earlier_changes`, which was read and not run. That test rereads through the mount, where the script asked the cluster, so it would miss bytes that reached the pages but never committed. |
