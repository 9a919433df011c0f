# Reviewing the mount, the benchmarks and Python

`crates/access/mount`, `crates/app/bench` and `integrations/python/` were read at `2714ead` by someone who wrote none of them, looking for lost data, wrong
answers, and checks that could pass a wrong result. The mount's races with the kernel are in [its own journal](mount.md#trying-to-provoke-what-was-left).

## Lost data, all in Python

Each was found by reading, then made to happen, and has a test that failed before.

| what happened | cause | now |
|---|---|---|
| fsspec's `mv` deleted files: one moved into its own folder, a folder moved into itself, and all below `maxdepth` | for all but a plain name we inherited fsspec's `mv`, which copies and then removes whatever the source matches by then | it only renames, to where fsspec's `copy` would have put each path, and refuses moves that would replace one another |
| `rm(recursive=True)` of a glob or a list emptied the folder that a symbolic link pointed at | we list such a link as a folder, and fsspec walked into it | it stops at a link |
| a file was published without its end | Python closes the raw file even if the last flush fails. An interrupt there, or any error in a `+` mode, left the rest to commit | that failure discards the file |

The parts of fsspec's own suite that we run passed throughout. None of them moves a file.

## Checks that were too kind

No wrong result is known to have passed. What is timed has not changed.

| check | what it could miss | now |
|---|---|---|
| the night's watcher compared names and sizes | a patched file published early, since it has its full size from the start | it compares files' times too |
| a scatter job's folders were counted | a folder under a wrong name | they are named |
| the storm read what had been published | a rename that left its source behind | the sources must be empty |

Left as they are: the watcher does not look inside a scatter job's folders, though the final check does; a troubled night prints when each
fault came, but does not fail if one came after its end, as it may at a small `--scale`; and `namespace` does not read back the files that it
creates while timing commits.

## Tidied

By reading, and with no test: a listing whose next page failed was forgotten, so a second try could skip or repeat names; it is now kept.
Open folders and the helpers that tidy up after a kill have files of their own in the mount. The benchmarks made noise in seven places and
ran a job in four, and now do each in one.
