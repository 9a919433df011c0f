# A transaction can commit a wrong position of an append

**Showed.** Under `run --mount`, a program appended one byte to an empty log, and recorded `lseek(log, 0, SEEK_CUR)`, which gave 1. Another client appended six bytes. The transaction committed, and its byte ended at 7.
In 0.7.0 it lost a conflict.

**Cause.** [An append conflicts only if the program has read the file or asked its size](../blind-appends.md). The kernel answers `SEEK_CUR` itself, so the mount never hears of that question.
`fopen` and Python's `open` are safe, since they seek to the end. Go's and Rust's files, and `os.open`, do not.

**Fix.** Each way to end or narrow it costs something else.

| option | cost |
|---|---|
| Let every append conflict again | One `echo >> log` makes a job run one task at a time. |
| Open such descriptors as not seekable | Programs that seek fail, though they have no rival, and C's `ftell` gives -1, which few check. |
| Excuse only writes to stdout and stderr | A program that opens its own log conflicts, though it has asked nothing. An `ftell` of stdout stays wrong. |
| **Excuse only what a shell opens, and make that not seekable** | Chosen. A program that opens its own log conflicts, as in 0.7.0. One that is given `>> log` finds it no more seekable than a pipe. |

So no descriptor both has a position and goes unvalidated. Whether the opener is a shell is a guess, from the name of its program, but it only chooses between a conflict and `ESPIPE`.
What is left is [programs that need the position](appenders-output-cannot-seek-in-a-transaction.md), and [two other ways to learn it](kernel-tells-a-blind-appends-size.md).

**Test.** `mount::transaction::appends_conflict_only_if_the_program_has_read_the_file_or_asked_its_size`, which failed before.

**Found by.** The change's author, and reproduced by [an independent review](../reviews/mount-0.8.0.md).
