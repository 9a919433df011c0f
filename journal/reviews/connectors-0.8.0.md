# An independent test of the connectors

Do Python, Snakemake and Spark lose, garble or show anything that the same program would not on a local disk? They did, chiefly around permissions. All that follows is mended.

Most programs ran twice, on a real cluster and on a local disk, and their rows, bytes, modes and ACLs were compared. They used Snakemake 9, Spark 4.3.0, and Python 3.14.8 with fsspec 2027.1.0, pyarrow 27 and pandas 3.1.

## Found and mended

Each has a test that failed before its fix.

| | what | the change |
|---|---|---|
| Python | **Every `stat` or listing of a file whose ACL names somebody panicked**, and with it most of fsspec. JSON cannot hold the record's keys. | The binding leaves ACLs out. |
| Python | fsspec's `copy` onto a private file made it public. | The copy takes that file's group and ACL, and only the rights that both modes give. |
| Python | `get` onto a local file dropped its group and its ACL, so the mask became the right of another group. | The draft takes both. |
| Snakemake | A failed rule's log was written into the old one. That overwrote the file that it was a link to. | It replaces the old one. |
| Snakemake | A failed rule put back the files that its folder of logs had held at its start, over what others had written since. | Only what the rule changed is stored. |
| Snakemake | A failed rule's private log became 644, and so did a private file that its log was a link to. A killed rule's log, which also has its stderr, was 644 too. | A log keeps its mode, and is private wherever that would not say enough. |
| Spark | While a job wrote to a closed table, anybody could read its rows in the staging folder beside it. A killed driver would leave them there. | That folder is private unless everybody may read the table. |
| Spark | `fs.permissions.umask-mode=077` was ignored. A local disk gave 700 and 600, and pactfs 755 and 644. | It is applied, if it withholds more than Hadoop's default. |
| Spark | A cached query that names one path twice showed an append in one scan only. A union of the counts of an older and a newer DataFrame of one folder gave one count twice. | [Scans share a listing](../bugs/spark-scans-disagree-about-an-insert.md), and are equal only if their files are. |
| Spark | `REPAIR TABLE`, which 0.7.0's guide advises, succeeded and left the table refused for good. | It is refused. |

The guide's step for an older partitioned table gave no columns. Spark then guessed the partitions' types, and read `01`, `1` and `1.0` as one value. The guide now gives them.

The private staging folder has a price. While it exists, another user's walk of the table's parent is refused there, even if that user may read the table.

## The known issues

| issue | verdict |
|---|---|
| [Spark's scans](../bugs/spark-scans-disagree-about-an-insert.md) | Ended. A local disk has it too, unlike [at first](local-disk-0.8.0.md): beside an insert from the same session, a table's counts disagreed in 2 of 12 rounds, and a path's in all 12. |
| [dropped in a cycle](../bugs/dropped-file-in-a-cycle-can-go-unreported.md) | Ended. We swept the collector's thresholds over four kinds of layer and three modes, on both Pythons. Before, up to 88 of 132 drops went unreported, and now no discarded file does. Beneath a wrapper class 3 or 4 are saved instead, which is [another listed bug](../bugs/arrows-destructor-within-a-call-saves-half-a-file.md). |
| [queued URL](../bugs/queued-url-outlives-failed-transaction.md) | Open. Marking one more kind of pool would pass its test and leave every other queue. Only refusing `with spec.transaction` would end it, and the guide has always offered that. |
| [two versions of Parquet](../bugs/read-parquet-mixes-two-versions.md) | Open. "One version of each file for each `PyFileSystem`" would end it, and refuse every program that reads a rewritten file through one. Those are sound, and far more common. |
| `os._exit`, Arrow's destructors, and a `close` beneath a writer | Open. We found no rule. |

## Tried, and sound

| | what |
|---|---|
| pandas and pyarrow | Thirteen formats and compressions, with odd names and empty frames. Partitioned datasets in each mode. A transaction across a failover. |
| caches | Eleven kinds of change through each of three caches were refused, and changed nothing. A second user got nothing from the first one's temporary cache. |
| read-ahead | Random reads and seeks in a patched, sparse file of 49 MiB that had been replaced. In mid-read: a removal and a pause of 25 s, an overwrite, and the loss of the coordinator and of a datanode. With all datanodes gone it raised, and gave no short file. |
| Snakemake | Reruns for changed inputs and parameters, and after failures. `temp`, `protected`, `ancient`, `directory`, `update` of SQLite, checkpoints, groups, shadows, `workdir`, odd names, an empty output and one of 400 MiB, default ACLs, and rules that share a folder and a log. |
| Spark | Seven formats, odd paths and partition values, empty writes, static and dynamic overwrites, buckets, streams, RDDs and Hive's tables. Eight appends at once all landed, where the local disk failed two. |
| 0.7.0's guides | Their examples run unchanged. Snakemake's ran with 0.7.0's plugin. `start_transaction`, writes through a cache and `saveAsTable` over a table are refused with the step that the changelog gives. |

Kills of a Spark driver or a Snakemake worker, and failovers during their work, were left to the suites, which have them. We ran no cluster that had been upgraded from 0.7.0.

## Seen, and left

- Reading through `blockcache` raises `AttributeError`. The guide does not offer it.
- fsspec's `copy` onto a symbolic link replaces the link, as `pactfs cp` does. On a local disk it writes through.
- `pactfs cp` and `Files.copy` give a file that they replace its original's mode, as the manual says.
- An overwrite of a closed Spark table makes a new folder of mode 755, as on a local disk.
- Hive moves the files of its own formats into place one by one. That is not refused, and the guide now says so.
