# Links in an input, and the scheduler's memory

**Links.** A walk of a folder left out links to folders, for fear of loops, and links to nothing. A cohort made of links was published with one sample of
three. Now links are followed, and a dangling link or a loop is an error, in globs too. Our tests missed it because their inputs were plain files that the tests
had just written.

**A nested spec** of 13 KB overflowed the scheduler's stack. The TOML parser limits nested tables to 80 and the parts of a key to 80, but recurses on their
product. The spec's tokens are now counted before it is parsed. Random changes to valid specs, which is what the fuzzer makes, do not build such a thing.

**Huge jobs.** Each job had a limit of tasks, but their sum had none. The standby inherited the jobs that had killed the scheduler, and died too. No test
submitted more than one large job.

A check at submission alone would not have held for a scheduler that inherits jobs, nor for a job whose input is matched later, as with `after`. So the planner
reserves from a budget as it goes, and a job that does not fit waits in the queue. A planner that is turned down gives back all that it holds, so that several
which grow at once cannot block each other. The limit for one job fell from 2,000,000 tasks to 1,000,000.

With twelve jobs of 990,000 tasks from six users, three were planned and nine waited. The scheduler peaked at 910 MiB, and the one that took over at 912 MiB
(a debug build, one run).

**Known gaps.** After a takeover, room goes to the jobs that ask first, which need not be those that had it. The budget counts plans. It does not count the
notes of wins, which a scheduler reads whole when it inherits a job. They hold each map's index of its run, and up to about 128 KiB of paths that it read through `data`.
