# Which known issues a local disk has too

An independent run of the program in each bug's test, on ext4 and without pactfs. A bug is listed apart in the README only if the program goes wrong there as well.

The Python programs ran twice, with the same results: on Python 3.14.8, fsspec 2027.1.0, pyarrow 27.0.0 and pandas 3.1.2, and on 3.10.13, 2024.12.0, 21.0.0 and 2.3.3.
Files were opened both by `open` and by `fsspec.filesystem("file")`. Arrow's were opened both through that and by its own `LocalFileSystem`.

| bug | what we ran | on the local disk | listed apart |
|---|---|---|---|
| [abandoned stream](../bugs/arrows-destructor-within-a-call-saves-half-a-file.md) | A buffered stream of Arrow's is dropped by `list.clear`. A text layer over a wrapper is dropped in a cycle. | `half` replaces `old`, in both. | yes |
| [close beneath a writer](../bugs/close-beneath-an-open-writer-saves-half.md) | The file is closed beneath Arrow's IPC writer, and beneath `bz2` and `lzma` for text. | Arrow cannot read the first. The others are empty. | yes |
| [dropped in a cycle](../bugs/dropped-file-in-a-cycle-can-go-unreported.md) | A file beneath a `BufferedWriter` or a `TextIOWrapper` is dropped in a cycle, and collected. | The file is empty, with no error and no warning by default. | yes |
| [queued URL](../bugs/queued-url-outlives-failed-transaction.md) | A failed `with spec.transaction` leaves `to_csv("local://...")` in an older `ThreadPool`. | The file appears. The same write within the block does not. | yes |
| [two versions of Parquet](../bugs/read-parquet-mixes-two-versions.md) | Two datasets share a filesystem, and the file is replaced by a rename between a footer and its pages. | The values of `tumour` and `normal` are swapped. | yes |
| [killed step](../bugs/killed-step-under-timeout-writes-on.md) | The open bug's batch script, with an inner limit of 5 s, under Slurm 22.05.8 with no cgroups. | In 2 of 6 tries the step wrote over 780,000 lines after its retry. | yes |
| [unclosed file](../bugs/unclosed-file-is-lost-unheard-at-os-exit.md), still open | It is left by `os._exit`, by `os.execv`, and in a pool's worker. | The file is empty, and the status is 0. | no, for the next row |
| the same, dropped | `gzip` is closed and the file beneath it is dropped. Then the same three, and `os._exit` from `atexit`. | **The file is whole.** | no |
| [Spark's scans](../bugs/spark-scans-disagree-about-an-insert.md) | Twelve counts in one query beside an insert, on Spark 4.3.0 with its own commit protocol. Twelve rounds from another session, and twelve from the same. | **The counts always agreed.** | no |

- In the cycle, the trigger differs. A local file loses its bytes in the ordinary order, where pactfs raises `FileLost`. With a collection between the open and the outer layer it is saved.
  The test's collection falls within `open`, which we could not arrange for Python's own.
- Spark's scans agree since a session keeps its first listing. It never saw the other session's inserts.
- Slurm with cgroups was not tried, and may stop the step.
