# Thousands of appenders of one log get `EIO` (open)

**Showed.** A program on each of 120 mounts does `echo line >> log` a few times, all to one log. Nothing is at fault. Many of the closes fail with EIO, and their lines are not saved; a batch script is killed and requeued for that. The same appends to 120 logs all succeed, many times as fast. The whole cluster commits one append to a shared log for each round of two-phase commit, whatever the number of appenders. Here the round trip is 40 ms and --timeout is 6s, so that 120 mounts are enough. At 3 ms it was 90 appends a second here and 200 on 500 real machines, so with the usual 30 s it takes 3,000 to 6,000 scripts that end together. It is why an array of 6,000 scripts of 3 s, each of which logs one line, took 57 s.

**Cause.** A mount commits by a handle, and `Transaction::follow_handle` (crates/meta/namespace/src/transaction/open_files.rs) reads the file's whole `InodeActivity` row, which every append changes, though it needs only the count of links. So each append conflicts with all others. `Coordinator::sequence` (crates/meta/namenode/src/requests/retry.rs) reruns it three times, and then it runs alone: one at a time, each after the whole pipeline has been drained. An append that is behind another's also goes through all that twice, first with `Op::ExpectOpen` and then with `Op::Expect` (crates/access/mount/src/commits.rs), and a third commit then tries to set its time.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/appenders-of-one-log-get-io-errors), which is expected to fail.

**Found by.** An independent test of crowds.
