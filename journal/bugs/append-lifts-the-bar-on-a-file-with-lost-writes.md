# An append let a file with lost writes be put in place

**Showed.** `program > tmp && echo end >> tmp && mv tmp result` published only the last line, after a quota had refused the rest.

**Cause.** A loss counted only while the file kept its version.

**Fix.** `losses.rs` keeps each loss until it is told, or this mount empties or removes the file. A rename of a folder above the file is told too.

Emptying is no exception to the promise. It would have erased the lost writes too, so the file is then what it would be on a disk. Before this fix any change lifted the bar, emptying included.

**Cost.** If another client rewrites the file, the next rename here still fails once.

**Test.** `mount::losses::only_emptying_a_file_that_has_lost_writes_lets_it_be_put_in_place`.

**Found by.** An independent test of the mount.
