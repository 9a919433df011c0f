# A second independent review, of fixes that reviews had made

The reviewer wrote none of them, and had half an hour on a very busy machine. Each bug's file says what was tried on it. The fixes to namenodes were only read.

| found | |
|---|---|
| [A task's move hid another's change](../bugs/later-move-hides-anothers-change.md) | fixed, as is [a file that is moved twice](../bugs/twice-moved-file-hides-anothers-change.md), but for [some replacements](../bugs/moved-folder-hides-anothers-replacement.md) |
| [An append hid another's removal of a link](../bugs/later-append-hides-anothers-removal.md) | fixed |
| [A repeated cancellation ended the next job](../bugs/repeated-cancellation-ends-next-job.md) | fixed |
| [A name that came back with its tree was not counted](../bugs/revived-name-is-not-seen-as-link.md) | fixed |

After these fixes 300 of [the random jobs](staleness-fixes.md) were run. Two were stale for [a link where a task had listed](../bugs/own-move-onto-listed-name-makes-job-stale.md), as they were before.
Four differed from their twins: in three the other client had acted before the task concerned looked, and in one a task replaced the file without looking.

`can_catch_up` ignores only trials of the disk: from a real promise's write until all writes have ended, a reply is owed, and that bars catching up. A trial rewrites
the promise that is there, in a file that catching up does not touch.

## Changed tests and words

| | verdict |
|---|---|
| hostile `crowding` | As strict. Its names are new, so they have no holder. |
| hostile `detours` | As strict. The huge spec and name are refused before a holder matters. |
| hostile `nonsense` | As strict. It asks twice, and so still cancels its job. |
| the simulator's `worker_lease_min` of zero | As strict. Its leases are what they were, and one script has the real value. |
| planted bug 6 | The same change in new context. It applies. |
| `disks_that_something_else_has_filled_to_the_last_byte_still_take_removals` | As strict. It must still see the advice within the same time, and fills the disks again only when the cluster says that it is writable, when no advice is due. |
| `SmallDisks::around` | As strict. The same mounts are made in the same order. |
| job-life.md, on a file that a later task removes or replaces without looking | No weaker than what was promised. No task saw the other's version, and the result and the files are as if it had never been written, so a fresh run reads the same either way. A move does look, and was a bug. |
