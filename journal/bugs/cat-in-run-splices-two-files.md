# Under `run`, `cat` went on in whatever file took its name

**Showed.** A script renamed a new `/table` over the old while `cat` was printing that. The copy had 6 MiB of the old file and 34 of the new, and all exited 0.

**Cause.** A reader locates each window of 2 MiB by path, and in a joined transaction the others' changes come between them.

**Fix.** There a reader of more than one window learns the file's inode, and checks it after each. If another file has the name, it fails. A name that is taken and given back within one window's read is not seen.

**Test.** `a_joined_reader_does_not_go_on_in_a_file_that_has_taken_its_files_name`, in `crates/app/cli/tests/program/run.rs`, failed without the fix. The reproduction then exited 0.

**Cost.** In a task or under `run`, a read of over 2 MiB fetches its first window twice, and makes one more request for each. It also counts as reading the file's size, even with `--length`. Smaller reads are as before.

**Attempt to break it.** An independent tester replaced the file under a joined reader with `mv`, `cp`, and `rm` then `put`, also through a symbolic link, and each read failed, as it should. After a plain `pactfs put`, which keeps the inode, `cat` still spliced the two files or stopped short, and all exited 0; a Python reader spliced them too (cat-in-run-splices-put).

**Found by.** An independent tester of the clients.
