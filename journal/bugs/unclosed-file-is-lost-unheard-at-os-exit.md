# A file that is never closed is lost unheard at `os._exit` (open)

**Showed.** A program closes its own `gzip` writer but not the pactfs file beneath, and leaves by `os._exit`, as workers of `multiprocessing` do. Nothing is saved, and it exits 0.

**Cause.** No code of ours runs at `os._exit`, and a finalizer cannot raise.

**Fix.** For `multiprocessing`, its `Finalize` now makes such a child exit 1. That alone does nothing for a pool, which ignores its workers' status, or kills them. So a child also logs each loss in an unlisted file of its parent's, whose next change or exit fails.

**Still open** for a program's own `os._exit`, and for a pool whose parent has not imported pactfs, since no code of ours runs there. Saving a dropped file would publish halves: `gzip` writes the same trailer whether it is closed or abandoned. Ending the worker at once makes `Pool.map` hang. Under `pactfs run` the command fails.

**Why no rule can decide it.** Until `os._exit` the program may yet close the file, so nothing may be refused. That call runs no handler and raises no audit event, and no other process can change its status. Only a patch of `os._exit` would see it.

**Cost.** One descriptor for each process, and one `fstat` for each change.

**Test.** `test_children.py`. `test_a_process_that_skips_its_exit_hears_of_a_file_that_it_left_open` is expected to fail.

**Found by.** Reading, while its family was mended.
