# A job stayed up to date though a name that it wrote to had become a link to a file that it read

**Showed.** A random comparison with fresh runs found it. A task wrote a file, and another read a second file. Afterwards somebody made the first name a link to the second.
A fresh run would write through the link, and then read something else.

**Cause.** Where a write leads was taken for no part of what a task has seen.

**Fix.** [A record has every name that a task passed](moved-folder-hides-anothers-replacement.md). One that was only written to may be rewritten, removed, or replaced by a plain
thing of its kind. If it becomes a symbolic link, or another file that has further names, the job is stale. So it is if a link that a write went through changes.

**Test.** `a_name_that_was_only_written_must_not_come_to_lead_to_what_was_read`. It failed without the fix, for both kinds of link.

**Cost.** A link there makes the job stale even if it leads to nothing that the job has read.

**Attempt to break it.** An independent review read the code, and ran the test and 100,000 random jobs of each kind. It found nothing against this fix.

**Found by.** A random comparison with fresh runs.
