# A Spark reader can miss the partitions that a commit added

**Showed.** An append adds files to old partitions and makes a new one. Until the catalog has the new one, a query sees only the rest of the append. A pattern that matches folders had the same gap between its expansion and their listing.

**Cause.** The list of folders comes from outside the transaction.

**Fix.** A pattern is expanded again after the listing, and the reader fails if it matches other names. A write to a catalog's table that makes partitions commits a notice too, which its driver removes once the catalog has them. A reader waits for that, and then asks the catalog again. Telling the catalog before the commit would have left empty partitions after a crash, which `IF NOT EXISTS` then skips.

**Still open** where the folder is written by its path, so that nobody tells the catalog. Reading every folder on the disk would bring back partitions that were dropped from the catalog on purpose, and pactfs holds the same in both cases.

**Why no rule can answer both cases.** Write by path, and query: the new partition should count. Or write the same, run `REPAIR TABLE`, drop that partition from the external table, and query: it must not. The folders and the catalog are then the same in both cases, and so is any notice that the commit left, since the catalog may be changed by programs that do not have our jar.

**Left to try.** An independent test pointed out that the answer need not be wrong. A commit by path that adds to old partitions and makes new ones can leave a notice, and a query can fail while the catalog lacks those. That would refuse queries after a deliberate `DROP`, until the notice is removed.

**Cost.** A query lists its catalog twice. If a driver is killed between the two steps, queries fail after a minute, until the table is repaired.

**Ended in 0.8.0.** [Partitions now come from the folder](../spark-without-the-catalog.md), and no query waits for a notice.

**Test.** `test_a_tables_partitions_are_those_of_its_folder`.

**Found by.** Reading, while [the listing](spark-reader-counts-half-an-append.md) was mended.
