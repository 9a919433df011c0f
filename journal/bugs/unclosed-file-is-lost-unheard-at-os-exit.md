# A file that is never closed is lost unheard at `os._exit` (open)

**Showed.** A program closes its own `gzip` writer but not the pactfs file beneath, and leaves by `os._exit`, as workers of `multiprocessing` do. Nothing is saved, and it exits 0.

**Cause.** No code of ours runs at `os._exit`, and a finalizer cannot raise.

**Fix.** For `multiprocessing`, its `Finalize` now makes such a child exit 1. That alone does nothing for a pool, which ignores its workers' status, or kills them. So a child also logs each loss in an unlisted file of its parent's, whose next change or exit fails.

**Still open** for a program's own `os._exit`, and for a pool whose parent has not imported pactfs. Saving a dropped file would publish halves: `gzip` writes the same trailer whether it is closed or abandoned. Ending the worker at once makes `Pool.map` hang. Under `pactfs run` the command fails.

**Left to try.** An independent test refuted the claim that no fix is possible. With `os._exit` wrapped to run the existing check, the status is 1. That patches CPython for the whole process, which we have chosen not to do. For a pool whose parent lacks pactfs, the worker's finalizer can set a profile hook that raises, and the parent's `get` then fails. That was shown only with a stand-in class of file, and is fragile.

**Cost.** One descriptor for each process, and one `fstat` for each change.

**Test.** `test_children.py`. `test_a_process_that_skips_its_exit_hears_of_a_file_that_it_left_open` is expected to fail.

**Found by.** Reading, while its family was mended.
