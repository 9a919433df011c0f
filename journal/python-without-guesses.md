# Python without guesses

## The problem

The package promised that "half a file is never published, whichever library holds it" (Y4), and that "within `with spec.transaction`, all that fsspec
writes appears at once or not at all" (Y6). Neither can be decided from what Python shows. One `close` means both "done" and "clean up", and nothing
records which block put work on a queue. So the package guessed. It scanned the heap, counted references, read frames through ctypes, matched Arrow's
C++ names in the machine's stack, and replaced 24 methods of the standard library and fsspec.

A review of `abba8b6` measured the cost. With fsspec 2027.1.0, 17 tests failed and a fixed bug was back. On Python 3.14 nine failed, and Ctrl-C lost later
writes. Closing a small gzip file took 330 ms of CPU beside 10 million objects. Eight bugs were still open.

## The choice

State rules that can be kept, and delete the rest. [The guide](../docs/guides/python.md) has them.

| | rule | what went |
|---|---|---|
| closing | A file is discarded for an exception that leaves its block or that its thread is handling, for a `__del__`, or if it is never closed. A commit closes nothing. | `_signs.py` (413 lines), and the loans of `_io.py` |
| transactions | `txn.filesystem()` is bound for life. `with spec.transaction` has fsspec's meaning. | `_workers.py` (189), `OuterBlock`, `_FilledStack`, `_Ending` |
| caches | They are fsspec's. We give them an exact `ukey`. | `_layers.py` (394), the patches of `FSMap`, the compressors that were registered again |

The package went from 3,226 lines of Python to 2,400, so 826 went. Its Rust grew from 596 lines to 740. `fsspec.py` is split into the shared filesystem, `_backend.py` and `_copying.py`.
Beside 10 million objects, a transaction on an `ExitStack` that wrote a small gzip file took 4.2, 2.0 and 1.1 ms of CPU. On Python 3.14, 5,101 real signals
into `with spec.transaction` lost no later write.

## What was weighed

- **The check for `__del__` looks at the call stack.** It is one line, on `traceback.walk_stack`, and takes only functions' names. Python shows a finalizer
  nowhere else: the exception has been cleared by then. Without it, a `ParquetWriter` that is dropped after an error replaces a good file with a valid, short one.
  Its price is that fsspec's zip filesystem, which before 2027.1 closes its file only in `__del__`, must be given a file, and that a write to a `zip://` URL is lost.
  This is the one place where the package still looks at frames. It stays: with it switched off, a dropped writer replaced a file of 100 rows by a valid one of 10, and nothing said so.
- **Arrow's C++ destructors and `simplecache` were not won back.** A destructor's `close` reaches Python exactly as the program's own does. A cache's upload after
  an exception is a `put` that begins inside an `except` block, as saving a log does. Refusing either would be a guess. A transaction undoes both.
- **A change by URL on another thread, or in a child, is still refused while a block is open.** That needs no patch, only a list of open blocks (`_open_blocks.py`).
- **`ukey` as the inode, `changed` and `changed_by` is not enough.** Those show only commits, so a transaction's own write kept the old key. A random key inside
  transactions would make a cache useless to tasks. Inside one the key also covers the file's extents, which are never reused. That makes a hit count as a read, too.
- **pandas 2 writes to the local disk if it is given a `BufferedWriter` with a name.** `name` used to be hidden from that one caller. A `name` that is no `str` would
  break others. So the file now holds a `BufferedWriter` and is not one. Its `write` is still the buffer's own, in C.
- **A text layer that is not ours may write a byte order mark**, and does not say so. An appender beneath one now reads the size, and so can conflict in a transaction.
  Stripping a mark from the first bytes would have kept that append free of conflicts, by guessing from content.
- **fsspec 2027.1.0 flushes and closes every layer, even after one has failed**, and reports the last error. That hid the caller's exception behind "flush of closed file".
  A `flush` after a failed `close` now raises the same error again.
- **A reader in a transaction went on in what `put` wrote**, since `put` keeps the inode. A first design, for servers that report no version, remembered
  where the first stored byte that it had read lay. It needed a special case for holes. Now each read names the `ReadVersion` that the first one found.

Testing fsspec 2024.12.0 found two more bugs, both fixed: `put` of a pattern failed if it matched a name such as `run[1]`, and a mapper's `pop(key, None)` raised.

On Python 3.14 the sweeps of Ctrl-C hung. There a signal can be raised between a lock's `__enter__` and its block, and the lock is never released. Of 20,000 real
signals into a loop of `with lock: pass`, 11,243 left it taken on 3.14.8, and none on 3.10.13. A file now takes its lock and notes that in one call into C, and
starting a transaction no longer uses `tempfile`, which has such a lock.

## A file that is lost where nothing can be raised

At first such a file got only a `RuntimeWarning`. [An independent test](reviews/python-and-inputs.md) lost files that way in programs that looked sound, and that exited 0. The options:

- **Save it, as a local file would be.** A `GzipFile` writes its trailer whether it is closed or dropped halfway, so this publishes half a file that looks whole.
- **Refuse to open it.** `fsspec.open(...).open()` makes the same calls as the `with` statement, and a `zip://` URL the same as a zip filesystem. Telling them apart needs a patch or frames.
- **Chosen: report it later, as Linux does a failed write-back.** The process's next change raises `FileLost`, or else it exits 1. The exception is no `OSError`, or
  `except OSError: pass` around a `mkdir` would use the report up.

The exit is checked in glibc's `on_exit`. Python's `atexit` does not know the status, and could set it only by `os._exit`, which skips the flush of local files.
The price is one `FileLost` too many after a library has both raised and dropped its files, as `pyarrow.dataset.write_dataset` does.
Tests that drop such a file now also expect the report, and any other test fails if it leaves one.

The rule covers binary files that are opened through fsspec, since every library takes its files that way. Commit `9f277437` applied it to all files, and to a
`start_transaction` that is never ended. That broke programs which 0.1.0's guide allows: the outside recorder drops files to discard them, one reproduction carries on
after Ctrl-C has skipped a file's `__exit__`, and one exits with a transaction open. Those cases are back to a warning.
The recorder had meanwhile gained a check of the wider rule. That is removed, so its Python lane is again the one that tested 0.1.0.

## The open bugs

| bug | now | test |
|---|---|---|
| `pyarrow-publishes-half-a-file` | the rule for `close` | `test_a_transaction_takes_back_such_a_file_if_the_failure_leaves_its_block`, `test_closing_a_file_beneath_an_open_writer_saves_just_what_reached_it` |
| `commit-refuses-finished-file` | a commit refuses every open file, and takes every closed one | `test_a_commit_takes_a_closed_file_whatever_holds_it` |
| `ctrl-c-leaves-started-transaction-open` | cannot happen to `txn.filesystem()`; the old form warns at exit | `test_ctrl_c_lets_no_bound_transaction_swallow_later_writes_however_it_was_begun` |
| `queued-work-outlives-failed-transaction` | cannot happen to `txn.filesystem()` | `test_work_that_outlives_a_failed_block_commits_nothing` |
| `cached-patch-undoes-own-transactions-write` | an upload is one write of the whole file | `test_a_caches_upload_belongs_to_the_transaction_beneath` |
| `cache-keeps-failed-runs-write`, `compressed-cache-keeps-aborted-write` | exact with `check_files=True` | `test_nor_of_a_run_that_fails`, `test_nor_of_fsspecs_own_block` |
| `python-file-splices-put` | fixed | `test_a_file_in_a_transaction_never_splices_two_versions` |

## Tests of withdrawn behaviour

Run against the new code on Python 3.10, 214 of the old tests failed. Two of those were the bugs above. The others asserted what follows.

| family | what went | replacement |
|---|---|---|
| the guessing does not crash the interpreter | `test_collector.py` (235 lines) | `test_no_tricks.py`: nothing is patched or scanned |
| a commit closes finished files, and refuses unfinished ones | most of `test_lent_files.py` (267 lines went, with the next row); `test_a_commit_includes_files_left_open…`; `test_a_commit_closes_every_layer_of_a_file`; one case each of `test_run_never_commits_without_a_file…` and `test_a_commit_refuses_a_file_whose_end_a_library_holds` | `test_a_commit_refuses_an_open_file_whatever_holds_it`, `test_so_does_transact_under_run`, `test_a_commit_takes_a_closed_file…`, `test_a_commit_refuses_files_left_open…`, `test_one_close_ends_every_layer_of_a_file` |
| `close` checks footers | the rest of those in `test_lent_files.py` | `test_closing_a_file_beneath_an_open_writer_saves_just_what_reached_it` |
| `close` knows C's destructors, `weakref.finalize` and collected wrappers | `test_a_destructor_of_pyarrows_publishes_nothing`, `test_a_wrapper_that_is_collected…`, `test_a_layer_of_pythons_over_such_a_wrapper…`, `test_a_generator_that_ends_its_own_block…` | `test_a_destructor_of_pyarrows_publishes_nothing_of_a_transaction_that_fails`, `test_a_file_or_a_writer_that_is_collected_publishes_nothing`, `test_a_close_by_weakref…` |
| `close` knows of failures on other threads, in coroutines and in a stack's clean-up | two `test_a_close_on_another_thread_heeds…`; half of `test_an_exit_stack_that_fails…` | `test_a_close_heeds_only_its_own_threads_failure`, `test_a_failure_in_the_clean_up_of_a_stack…` |
| late work of a failed `with spec.transaction` is refused | `test_workers.py` (326 lines), but for five tests that moved to `test_threads.py` | `test_bound_filesystem.py`, `test_a_call_after_the_block_is_a_transaction_of_its_own` |
| Ctrl-C ends an fsspec transaction through any wrapper | `test_ctrl_c_leaves_no_transaction_open_however_it_was_begun`, `test_a_transaction_ends_with_a_generator…` | the same sweep over bound transactions, `test_nor_a_started_one_of_fsspecs_in_a_block`, `test_a_started_one_that_is_never_ended…` |
| caches are repaired | `test_layers.py` (379 lines), and two `test_a_cache_of_fsspecs_uploads…` | `test_caches.py` |
| fsspec's compressors, archives and mappers are patched | `test_closing_a_compressor_of_fsspecs…`, `test_closing_fsspecs_zip_filesystem…`, `test_fsspecs_zip_filesystem_leaves_alone…`, two uses of `fsspec.get_mapper` | `test_a_compressor_of_fsspecs_is_saved_by…`, `test_fsspecs_zip_filesystem_saves_its_archive_with…`, the same tests on `spec.get_mapper` |
| an appender beneath any text layer is free of conflicts | one case of `test_appenders_in_transactions_do_not_conflict` | `test_an_appender_beneath_anothers_text_layer_has_read_the_size` |
| `name` is hidden from pandas | `test_pandas_2_does_not_take_a_file_for_a_local_one` | `test_pandas_does_not_take_a_file_for_a_local_one`, on the real pandas 2 |

Two more tests only gained a `close` before their commit: `test_a_close_that_returns_has_saved_the_file` and `test_a_file_that_is_renamed_while_open_is_not_split`.

Three of the 13 older reproductions of Python's bugs assert withdrawn behaviour. The other ten pass.

| reproduction | what it asserts | replacement |
|---|---|---|
| `fsspec-commit-publishes-half-a-file` | its control leaves a file for the commit to close | `test_a_commit_refuses_an_open_file_whatever_holds_it`, `test_a_commit_refuses_a_file_that_was_abandoned` |
| `python-run-commits-without-a-file` | its control leaves a file for `transact` to close | `test_run_never_commits_without_a_file_that_was_lost_in_silence`, `test_so_does_transact_under_run` |
| `pyarrow-publishes-half-a-file` | Arrow's destructors, and a stack's failed clean-up above `fsspec.open`, publish nothing | `test_a_destructor_of_pyarrows_publishes_nothing_of_a_transaction_that_fails`, the two tests of an `ExitStack` in `test_whole_files.py` |

## What was won back

Several of those losses can be told from the caller's own stack, with no scan and no patch. `_callers.py` has all that looks at it, and `_layers.py` all that knows fsspec's layers. See
[half a file](bugs/python-publishes-half-a-file.md), [compressors](bugs/closed-compressor-saves-nothing.md), [caches](bugs/writes-through-fsspec-caches.md),
[Ctrl-C](bugs/ctrl-c-swallows-later-writes.md) and [queued work](bugs/queued-work-outlives-failed-transaction.md).

## The 89 withdrawn tests, run again for 0.6.0

| kind | what became of it | test now |
|---|---|---|
| the guessing does not crash, and the patches break nothing | That code is gone. | `test_no_tricks.py` |
| late work on threads and in `ThreadPoolExecutor` | Brought back. | `test_late_work.py` |
| late work in processes and other queues | [Open](bugs/queued-url-outlives-failed-transaction.md). | `test_open_bugs.py` |
| unrelated threads go on after a failure | They are refused, with an error. | `test_work_that_a_failed_block_left_in_a_pool_is_refused` |
| finalizers, dropped wrappers and failures publish nothing | Brought back, without the warning that a cache's file used to give. They [found a bug](bugs/dropped-layer-publishes-half-a-file.md). Destructors in C are [open](bugs/arrows-destructor-within-a-call-saves-half-a-file.md). | `test_layers.py` |
| a commit refuses an unfinished file | Brought back. | `test_layers.py`, `test_a_commit_refuses_an_open_file_whatever_holds_it` |
| a commit closes finished files | It refuses them, with an error. | the same |
| appends, patches, compressors and archives on a cache | Refused at `open`. | `test_a_cache_neither_appends_nor_patches`, `test_other_ways_in_which_a_cache_would_lose_a_write_are_refused` |
| a cache keeps nothing of a failed transaction | Exact if checked, and otherwise refused. | `test_caches.py`, `test_wrappers.py` |
| Ctrl-C ends a transaction through any wrapper | The next call aborts it, and raises. | `test_failed_calls.py`, `test_sound_programs.py` |
| a program's own `close` is refused beneath an open writer, or after it has caught a cache's failed local write | Not won back. It saves what has reached the file, as the guide says. | `test_closing_a_file_beneath_an_open_writer_saves_just_what_reached_it` |
| a cache's file raises at a second `close`, and an unchecked cache drops a late download | Not won back. fsspec makes no call on us there. | none |

## Two refusals that were weighed and not made

Each would end a listed wrong answer with an error. Each would also refuse programs that get right answers today, and far more of those.

| refusal | it would end | it would break |
|---|---|---|
| After a failed block, all other threads' and children's writes by URL | [Late work in an older queue](bugs/queued-url-outlives-failed-transaction.md), and a hundred lines that read frames | Every program that retries a conflict and later writes from a pool. Pools start their threads and processes on demand, so a new thread can take an old item, and the refusal could never be lifted. It would come only in the runs that had met a conflict. |
| Absolute links in `data`, beside `mount` or with no namespace | [A link's text that names the worker's folder](bugs/data-beside-a-mount-shows-the-workers-path.md) | Every such task that follows one, as in a conda environment. Those get the right bytes, and a job that would publish such a link fails already. |

`start_transaction` is refused, since its bug was a silent loss, and one line mends a program that uses it.
