# A mapping that is made during a slow search loses its lease (open)

**Showed.** A program with very many mappings mapped a file that it had had open for a while, as another mount waited to write. The lease was given away, and its store got `SIGBUS`, in 6 of 12 tries. 0.6.0 does the same.

**Cause.** The search of `/proc` had already passed that process. [It is repeated](new-mapping-loses-its-lease-to-an-old-search.md) only after a new `open`.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/mapping-made-during-a-search-loses-its-lease).

**Found by.** An independent test of the last mends of 0.7.0.
