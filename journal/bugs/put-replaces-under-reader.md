# `pactfs put` over a file gives its readers on a mount a mixture

**Showed.** A program had read half a file on a mount when `pactfs put` overwrote it. It got the old head and the new tail.

**Cause.** `put` rewrites a file in place, as `cp` on a disk does, and `pactfs cp` and `mv` replace it. [job-life.md](../../docs/reference/job-life.md) said so, and mount.md did not.

**Fix.** None in the code: a read of a file that is rewritten in place was already said to see two versions. mount.md now says that `put` is such a rewrite.

**Test.** None.

**Cost.** None.

**Attempt to break it.** An independent tester only read this change, which is to the documents.

**Found by.** An independent tester of the clients.
