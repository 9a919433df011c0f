# Range partitions of keys with a long common start

**The problem.** A map's samples kept the first 128 bytes of their keys. So 40,000 distinct paths in one folder of 140 bytes all went to one of eight reduces.

| option | result |
|---|---|
| Keep whole keys | Lines with no tab are their own keys. With lines of 1 KiB an index would be eight times as large, or have an eighth of the samples, for keys that differ in their first bytes. |
| Strip each run's common prefix | It fails as soon as a run has two deep folders, and changes the stored index. |
| **Keep 128 bytes, and more only to tell a sample from its neighbours,** up to 4 KiB | Other jobs' indexes stay as they are, and the stored form is the same. An index that would pass its old bound drops every other sample. |

With keys that share 140 to 4,000 bytes, each of eight parts is now within a quarter of the mean: see `ranges_are_even_when_keys_share_a_long_start`.

**The trap.** `locate` relied on no split point being longer than a sample. A cut sample with which the split point begins may stand for a key on either side, and starting there would skip lines with no error.
`locate` now steps back past such samples, which also serves runs that 0.7.0 saved. But 0.7.0 itself would skip those lines after a rollback, so split points stay within 128 bytes until format 8 is in force.
