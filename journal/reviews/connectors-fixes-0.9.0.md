# The connectors' fixes for 0.9.0

An independent test read the changes to the Python package, Snakemake's plugin, Spark's connector and the clashes of tasks, and ran users' programs on real clusters.
It looked above all for work that succeeded before them.

| tried | compared with | count |
|---|---|---|
| Python programs: pools, forks, exits, appenders, copies and caches | the older package | 41 on Python 3.11, and 12 of them on 3.13 |
| Workflows: most of Snakemake's flags, groups, a checkpoint, odd names, 1,500 inputs, and shared folders | a local disk, and the older program where they failed | 16 |
| Workflows whose rules end together, whose input changes, or whose namenodes are all killed after the commit | the guide | 13 |
| Spark's statements and DataFrame calls, with both kinds of file source | a local folder in the same session | 101 |

Spark differed only in `TRUNCATE TABLE` of a partitioned table, where the local folder keeps its rows.

## New bugs that were mended

- [`DROP TABLE` hid a table that its user could not remove](../bugs/spark-drop-hides-a-table-that-it-may-not-remove.md).
- [Rules that made one folder alike failed](../bugs/rules-that-make-one-folder-alike-fail.md).
- [A job in a `ThreadPool` was refused after its own block failed](../bugs/thread-pools-job-is-refused-after-its-own-block.md).

## New failures that remain

Each is an error that loses nothing.

- Rules that give one new folder the same extended attribute clash. So do rules that each rename a folder into one place.
- Rules that write the same 150 files and end together clash, since only 128 are remembered. That failed in the first workflow of each of three runs, and in none of five with the older program.
- A Python file that is opened with `r+` or `a`, never written and never closed counts as lost.
- A `ThreadPool`'s `imap` that began before a failed block has all its later items refused.
- A name from `fsspec.open_local` on a checked cache goes when a newer version is fetched.

A rule whose input changes commits twice in one run, as the guide says. So one that appends does so twice, even if the input was rewritten with the same bytes.
One with a `protected()` output, or that moves another input away, fails at the second run, and its outputs stay marked as incomplete.

Hive's catalog, Spark with executors of their own, and ACLs under fsspec's `copy` were not tried.
