# A namenode ran on another filesystem's store, if its own log reached that position

**Showed.** In an independent review a namenode was given the `store` folder of an earlier filesystem, and started without complaint. It would have
applied this filesystem's batches to the other's rows, and answered from them as coordinator. By reading, a store that had lost its log was also taken
for nobody's, so any filesystem's checkpoint could replace it.

**Cause.** Only the log carried the origin. The store had just a position.

**Fix.** The store's header holds the origin too. A namenode whose store and log differ in it refuses to start, and sets nothing aside. A store with
no log keeps its origin, and so is a stranger to other filesystems.

**Test.** `a_namenode_refuses_the_store_of_one_filesystem_beside_the_log_of_another` in `cli/tests/program/last_copy.rs`, which failed without the
fix.

**Cost.** The store's header changed, within format 5, which no release has written.

**Attempt to break it.** An independent review read the change, and on a real cluster replaced only the file `store/rows` with another filesystem's.
The namenode refused to start, and said why. A store with no log was not tried.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
