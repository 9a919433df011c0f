# A job published a file that a killed daemon had only half written

**Showed.** `setsid ./slow > result.txt &` was killed when the command ended, and the first 1,000 of 2,000 lines were published.

**Cause.** Only stdout and the transaction's mount counted as output that a daemon might hold.

**Fix.** A file of the working folder counts too, if `outputs` takes it in. The warden checks that, and so does the wrapper of a task with `mount =
true`.

**Test.** `an_output_that_a_killed_daemon_was_writing_fails_the_attempt`, with and without a mount. It failed without the fix, and the reproduction
now exits 0.

**Cost.** A task fails if `outputs` takes in the log of a daemon that it leaves running. A daemon that has the file closed at that moment is not
noticed.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
