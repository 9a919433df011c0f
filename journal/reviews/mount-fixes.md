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
- After the fixes, two minutes of `faults/run --seed 6003` with full disks, a cut link and killed namenodes held every promise.

| changed test | verdict |
|---|---|
| `bugs/open/store-of-an-outdated-byte-is-lost` | Sound. It shows the part that is left, and exits 1. Its old case is in `outdated_pages.rs`. It takes an error from `msync` for a cure, which breaks no promise, but `paint_beside` would then fail. |
| planted bugs 8 and 11 | As strict. Only a line of context changed, and both apply. They were not run. |

This review changed how the rival in `late_answers.rs` is told when to strike, to add a third condition. The two older tests use the same conditions as before.
