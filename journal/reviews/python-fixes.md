# An independent review of the Python fixes

**Reproductions.** All 13 exit 0.

**Existing tests.** The fixes changed none. This review only moved the class `StillThere` to `conftest.py`.

**Sound programs.** 24 ways of writing with pandas, pyarrow and zarr were run outside a transaction, within one, and within one that aborted. The scan
of the heap and the reading of the stack refused none. One escaped its transaction. Writing to `zip://a.csv::pactfs://...` fails, as it does on local
files. By reading, the wrappers around fsspec's compressors and `FSMap` leave other filesystems as they were.

**While nodes fail.** For 100 seconds four processes wrote and read zarr arrays, partitioned Parquet, IPC datasets and compressed CSV, with timeouts
under a second, while namenodes and datanodes were killed or paused 20 times. The 1,267 writes that returned were whole, and the 27 that raised left
nothing. No read was short. This ran after the fixes to fsspec below.

**Found and fixed.** [zarr's writes outlived an abort](../bugs/zarr-writes-outlive-abort.md). [Copies and moves replaced files
unasked](../bugs/fsspec-copies-replace-each-other.md). [A URL escaped on pyarrow's threads](../bugs/fsspec-url-escapes-on-pyarrows-threads.md). [`run`
committed without a lost file](../bugs/python-lost-file-hidden-from-run.md).

**Found and open.** [A URL on one's own thread](../bugs/fsspec-url-on-own-thread-escapes-transaction.md), and [a pyarrow writer that is left
open](../bugs/pyarrow-writer-open-at-commit.md). Each has a test that is expected to fail.

**Judged sound.** Outside a transaction, a file that is never closed is discarded with a warning. The guide has always said so, no call has reported
it saved, and publishing it could publish half a file.

**Not tried.** Any Python but 3.11, any fsspec but 2026.9, dask, xarray, zstd, lz4, and cuts in the network.

## A second review, of the later fixes

The reviewer wrote none of them. All 13 reproductions exit 0. The suite, less its tests of monitoring, also passed on Python 3.10, 3.12 and 3.13.

**Tried.** About 50 small programs with pandas 2 and 3, pyarrow, zarr, dask, h5py, pdb and IPython. Then four processes wrote Parquet, zarr, IPC and files from a thread
pool for 70 seconds, while one or two namenodes and a datanode were killed 20 times. The 1,415 transactions that returned were whole, the 33 that raised
`Unavailable` left nothing, and the 17 of unknown outcome were whole or absent. That ran after the fixes below.

| found | |
|---|---|
| [Moves replaced what others were moving](../bugs/fsspec-moves-replace-what-others-move.md) | fixed |
| [pandas 2 wrote to the local disk](../bugs/pandas-2-writes-parquet-to-local-disk.md) | fixed |
| [A commit missed two kinds of open writer](../bugs/commit-misses-writer-on-text-or-in-generator.md) | fixed |
| [A pool's tasks outlived an abort](../bugs/pool-tasks-outlive-failed-transaction.md) | fixed, but for [other queues](../bugs/queued-work-outlives-failed-transaction.md) |
| [A URL escaped in a spawned process](../bugs/fsspec-url-in-child-process-escapes-transaction.md) | fixed |
| [A commit refuses some finished files](../bugs/commit-refuses-finished-file.md) | open |

| test | change | verdict |
|---|---|---|
| `test_a_thread_that_minds_its_own_business_is_left_alone` | Its thread passes `join=False`. | Sound. The old form made the very calls of the bug, so both could not pass, and no guide promised it. It asks less of that one call, which is the fix's recorded cost, and more of three other ways. |
| `test_a_url_that_is_handed_to_a_thread_is_in_the_transaction` | Now `…_never_escapes_the_transaction`. | Stricter. The old one accepted a refusal too. This demands it, for ten kinds of change. |
| `test_a_library_that_hides_its_failure_while_it_closes_publishes_nothing` | Now `test_a_close_on_another_thread_heeds_the_openers_failure`. | Stricter. The same steps, and the closer must be told, and a sound close must save. |
| `test_a_commit_refuses_a_file_whose_end_pyarrows_cpp_holds` | Moved, and no longer expected to fail. | Stricter. Its case is one of sixteen, and the error is now demanded. |
| `test_a_close_after_a_failure_that_was_swallowed_publishes_nothing` | New, and expected to fail. | Sound. It reads the same input as the test before it until `close`, so no fix can pass both. |

**Not tried.** dask's distributed scheduler, xarray, other versions of pyarrow or fsspec, and cuts in the network.

## A third review, of the second's fixes

The reviewer wrote none of them. Their tests passed six times of six on a loaded machine. No existing test was changed.

**Tried.** A failed block followed by sound work, with dask, joblib, zarr, asyncio, anyio, and forked and spawned pools. A heap of 5 million objects. Random pairs of moves.
After the fixes, three threads shared one pool through 45 commits and 78 conflicts, and left exactly the committed files. The tests of workers and lent files also passed on Python 3.10 and 3.13.

| found | |
|---|---|
| [A move lost a file](../bugs/fsspec-move-lands-in-folder-that-is-moved.md) | fixed |
| [Tracking late work harmed sound programs](../bugs/tracking-of-late-work-harms-sound-programs.md) | fixed |
| [Tasks of process pools outlived an abort](../bugs/queued-work-outlives-failed-transaction.md) | fixed, but for other queues |
| [An IPC file lacked its footer](../bugs/ipc-file-published-without-footer.md) | fixed |
| A pool that forks its workers inside a block cannot use that filesystem afterwards | a clear refusal, now in the guide |

**Not tried.** Failing nodes, pandas 2, dask's distributed scheduler, and a real web server.

## A fourth review, of the whole package

The reviewer wrote none of what came before. All 13 reproductions exit 0.

**Sound programs.** [What was run against the marks](../bugs/marks-break-threads-and-processes.md) is in their file. A block was also interrupted at each of its calls. The suite, less its tests of
monitoring, passed on Python 3.11 and 3.13 with pyarrow 27, and on 3.10 with pyarrow 21 once four false refusals there had been fixed.

**Inherited methods.** 33 ways of reading were tried on links to a file, to a folder, to nothing and to themselves. With every namenode dead, 46 of 48 calls raised `Unavailable`. `expand_path` of a
plain name has nothing to ask, and `cat_ranges` returns the error as a value, as fsspec says that it does.

**While nodes fail.** Six processes wrote and read with pandas, pyarrow, zarr and dask, in nine ways, for 100 and then 70 seconds. Two of them were interrupted at random, and nodes were killed or
paused 86 times, up to four at once. The 4,071 writes that returned were whole. The 483 that were interrupted were whole or absent, and the 70 that raised left nothing; 23 of those seem to come of an interrupted
import of dask. No read was wrong. Both runs came before the fix for Python's compressors, and the first before those for Ctrl-C and asyncio.
A third run, of 50 seconds and 38 faults, came after every fix: 1,222 writes returned and were whole, 136 were interrupted and whole or absent, and 28 raised and left nothing.

| found | |
|---|---|
| [Ctrl-C left a transaction open to swallow later writes](../bugs/ctrl-c-leaves-fsspec-transaction-open.md) | fixed |
| [A task's write was lost in another's transaction](../bugs/asyncio-task-joins-anothers-transaction.md) | fixed |
| [A generator discarded its file in silence](../bugs/generator-discards-file-in-silence.md) | fixed |
| Half a file was published [beneath an open writer](../bugs/file-published-beneath-open-writer.md), [by a collected wrapper](../bugs/collected-wrapper-publishes-half-a-file.md) and [by fsspec's caches](../bugs/fsspec-cache-uploads-half-a-file.md) | fixed |
| [An interrupted read skipped bytes](../bugs/interrupted-read-skips-bytes.md) | fixed |
| [A mapper took a key for a pattern](../bugs/mapper-takes-key-for-pattern.md) | fixed |
| False refusals of [forked pools](../bugs/pool-forked-in-block-never-writes.md), [lookalikes of IPC files](../bugs/ipc-lookalike-is-refused.md) and [CSV writers](../bugs/commit-refuses-finished-file.md) | fixed |

**Still open.** Each of [the](../bugs/pyarrow-publishes-half-a-file.md) [three](../bugs/queued-work-outlives-failed-transaction.md) [bugs](../bugs/commit-refuses-finished-file.md) has a sound program and an
unsound one that look the same from here. Their files name them.

**Judged sound.** If a block is aborted from another thread, as when its generator is closed there, the code that began it gets `Expired` until it begins a new transaction. It might still be inside the block.

**Existing tests.** The `CSVWriter` case of `test_a_commit_closes_a_finished_file_whatever_holds_it` is no longer expected to fail. No other was changed.

**Not tried.** Python 3.14, other versions of fsspec, and cuts in the network. Nobody else has yet tried to break this review's fixes.

## A fifth review, of the fourth's fixes

The reviewer wrote none of them. Before any change the suite passed against the program of that hour, with its new wire format: 566 tests, and 4 expected failures. Each fix's file says what was tried on it.
A file of 6,000 scattered writes was also copied by the client and by fsspec, in and out of transactions, and every copy was right.

| found | |
|---|---|
| [A generator closed in an `except` block lost its file](../bugs/generator-closed-in-except-loses-file.md) | fixed |
| [A cache uploaded a dropped file](../bugs/fsspec-cache-uploads-dropped-file.md) | fixed |
| [fsspec's zip filesystem saved nothing](../bugs/zip-filesystem-never-saves.md) | fixed |
| [Ctrl-C left other kinds of transaction open](../bugs/ctrl-c-leaves-started-transaction-open.md) | one fixed, two open |
| False refusals of [Parquet and ORC behind a layer](../bugs/footer-through-a-layer-is-missed.md), and of [a mapper's `getitems`](../bugs/mapper-takes-key-for-pattern.md) | fixed |
| pytest crashed once on Python 3.11, with a `SystemError` from `ast.parse`, when a finalizer raised while a failure was being shown | the collector now waits while a report is made |

**Existing tests.** The `CSVWriter` case of `test_a_commit_closes_a_finished_file_whatever_holds_it` is stricter. Its steps and its check are the same, and it must now pass where it had to fail. The case with
NumPy is still a strict expected failure, and no test that demanded a refusal was removed. This review changed no existing test.

**Not tried.** Failing nodes, and other versions of Python, fsspec or pyarrow. Nobody else has yet tried to break this review's fixes.

## A sixth review, of the fifth's fixes

The reviewer wrote none of them. Each fix's file says what was tried on it and found.

**pytest's crash.** Twenty expected failures, with finalizers that raise during a collection, gave the same `SystemError` from `ast.parse` on Python 3.11.7 without the hook in `conftest.py`, and none with it.

**Existing tests.** Three that were expected to fail must now pass, with the same steps: the crash in a finalizer, and the cases `on_a_stack` and `by_two_calls` of Ctrl-C.

**Not tried.** Failing nodes, Python 3.14, and other versions of fsspec.
