# A snapshot was shed for rows that compress to little

**Showed.** With the namenodes 6 MiB short, a weekly snapshot that kept 30,000 empty files with long, similar names was shed, and writes were still refused.

**Cause.** Each row's key was counted twice and whole, though the store front-codes keys and compresses neighbours together.

**Fix.** The estimate is gone. The store compresses the rows' entries in its index with the code that stores them, and that many bytes are counted. Their entries in the history table are left as slack.

**Cost.** Some shortages that shedding might have ended now wait for an operator.

**Test.** `full_namenodes_shed_none_whose_rows_compress_to_less_than_they_lack` fails with 0.6.0.

**Found by.** An independent test of the namenodes.
