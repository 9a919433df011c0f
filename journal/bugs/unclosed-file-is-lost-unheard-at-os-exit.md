# A file that is never closed is lost unheard at `os._exit` (open)

**Showed.** A program closes its own `gzip` writer but not the pactfs file beneath, and leaves by `os._exit`, as workers of `multiprocessing` do. Nothing is saved, and it exits 0.

**Cause.** No code of ours runs at `os._exit`, and a finalizer cannot raise.

**Fix.** None. Saving a dropped file would publish halves: `gzip` writes the same trailer whether it is closed or abandoned. Under `pactfs run` the command fails.

**Test.** `test_a_process_that_skips_its_exit_hears_of_a_file_that_it_left_open`, which is expected to fail.

**Found by.** Reading, while its family was mended.

**An independent review** refuted this for `multiprocessing.Process`, where `multiprocessing.util.Finalize` could report the loss. That is left to try. It stands for a bare `os._exit`.
