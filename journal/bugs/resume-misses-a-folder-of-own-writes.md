# A job resumes though a folder in which it read its own file has moved (open)

**Showed.** A task made `/b/a` by appending, and read it back. Somebody then moved `/b`. `job resume` went ahead, where the simulator's model demands a refusal, since the task looked through that folder. 0.7.0 does the same.
The task saw only its own bytes, and those are in the moved folder.

**Cause (read).** The second walk skips the folders that the first has passed. They are marked as looked at through the last name of the path, but a name that the transaction has written itself records no look.

**Fix.** None has been tried. A read of the transaction's own name could mark its folder.

**Test.** `scripts/simulate 20272067 --reads` at `c97f5c96`, which was one of 174 new seeds of that mode. A seed tells its story only while the code stays the same.

**Found by.** The simulator.
