# Spark without the catalog

## The problem

A commit in pactfs and an update of Spark's catalog are two steps. We imitated one step with a notice in the table's folder, for which readers waited, and with a `saveAsTable` that swapped entries.
That brought or widened five bugs, and could never cover a write by path, of which nobody tells the catalog.

## The choice

The folder is the only record of a table's partitions, and whatever needs the catalog to change with the files is refused. The cost is that a session lists every partition of a table, however few it queries.

The setting alone is not enough, for two reasons that I found by reading Spark's code:

- A table that was made without it may have partitions outside its folder, or dropped ones inside. With the setting Spark would read it without a word, and wrongly. So such a table is refused.
- `IF NOT EXISTS` asks only the catalog, so with the setting it would overwrite a partition that exists. So that is refused too.

## A file that differs from its listing

| option | verdict |
|---|---|
| The driver compares all files as it plans | [Tried before](bugs/spark-cuts-a-replaced-file-at-its-old-length.md). Spark plans cached queries just after a write, so an `INSERT` committed and then failed |
| Compare in `MountFileSystem.open` | It is told only the path |
| Put the version in the path | It would show in `input_file_name`, and confuse the discovery of partitions |
| **Wrap the format's reader in the physical plan** | Chosen. The optimizer has by then done all that it does by a format's class. Only Parquet's class still matters, and it gets a subclass |

A task looks at each file when it ends, which costs one `stat` for each split.
