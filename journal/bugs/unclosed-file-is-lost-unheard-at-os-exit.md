# A file that is never closed is lost unheard at `os._exit` (open)

**Showed.** A program closes its own `gzip` writer but not the pactfs file beneath, and leaves by `os._exit`, as workers of `multiprocessing` do. Nothing is saved, and it exits 0.

**Cause.** No handler runs at `os._exit`, and a finalizer cannot raise.

**Fix.** For `multiprocessing`, its `Finalize` now makes such a child exit 1. That alone does nothing for a pool, which ignores its workers' status, or kills them. So a child also logs each loss in an unlisted file of its parent's, whose next change or exit fails.

An independent test showed that wrapping `os._exit` would do for the rest, but that patches CPython. From Python 3.12, `sys.monitoring` sees the call and its status, and replaces nothing.
A process turns that on when it first opens a file for writing outside a transaction. If a file is lost or still open, its `os._exit(0)` or `os.execv` then names the file and exits 1.
At first it was turned on only at a loss, which missed the files that were still open, and which a disk would have saved as far as they were flushed.

**Still open**, though under `pactfs run` the command fails:

| case | why |
|---|---|
| Python 3.10 and 3.11 | They have only `sys.setprofile`. That covers one thread, displaces a profiler, and hides the status, so a program's own 3 would become 1. |
| `os._exit` called from C, as by `atexit`, or from a place that has called something else since that `open` | No event is given. |
| a pool whose parent has not imported pactfs | A hook in the worker could raise, but at a place that we do not choose, and a worker that dies makes `Pool.map` hang. Not built. |

Saving a dropped file would publish halves: `gzip` writes the same trailer whether it is closed or abandoned.

**Cost.** One descriptor for each process, and one `fstat` for each change. After that `open`, each place in the code that makes a call is reported once: two million calls took 0.15 to 0.22 s of CPU before, and 0.13 to 0.28 s after.

**Test.** `test_children.py`. `test_nor_can_it_skip_its_exit_while_a_file_is_open` failed before, and is expected to fail before Python 3.12.

**Found by.** Reading, while its family was mended.

**On [a local disk](../reviews/local-disk-0.8.0.md).** A file that is still open loses its buffer there too. But one that was dropped is saved, so pactfs is worse.
