# A program that keeps opening a file can keep another mount from writing it (open)

**Showed.** A program with very many mappings held a file open `r+`, never wrote it, and opened it afresh twice a second. A writer on another mount got `EBUSY` at its timeout, where 0.6.0 let it write after a second.

**Cause.** [A search for mappings is repeated](new-mapping-loses-its-lease-to-an-old-search.md) if the file was opened meanwhile, with no bound. That fix stays, since its bug was worse.

**Fix.** None has been tried. Opens could wait for the repeated search.

**Test.** [A script](../../bugs/open/reopening-program-starves-a-writer).

**Found by.** An independent test of the last mends of 0.7.0.
