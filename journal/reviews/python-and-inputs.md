# An independent test of the Python package, job inputs and `batch`

It tried [the redesigned package](../python-without-guesses.md) and [the rules for untidy input](../untidy-input.md) on local clusters of real processes.

## What it found

| what happened | now | test |
|---|---|---|
| `fsspec.filesystem("zip", fo=URL, mode="w")`, as 0.1.0's guide has it, lost its archive with only a warning under fsspec before 2027.1 | The package needs fsspec 2027.1, which saves it. Python 3.10 cannot have that version, and gets the next row | `test_a_zip_filesystem_on_a_url_saves_its_archive_or_fails_the_program` |
| So did `fsspec.open(url, compression=...).open().close()`, and a write to `zip://`. The program went on, and exited 0 | Its next change raises `FileLost`, or else it exits 1 | `test_unsaved.py` |
| In `batch`, a copy under the label `"A"` and a removal under `"a"`: the removal committed, with exit 0 | A change under a label that is not open spoils all that are | `a_bad_batch_line_spoils_only…` |
| `create` with `data` answered `ok`, and made an empty file | It is unreadable | the same |
| `seqtk mergepe R1 R1` passed as pairs, though each read says that it is the first | Such reads are never a pair | `a_file_that_was_interleaved_with_itself_is_an_error` |
| A sample's name kept the marks of direction that pasting leaves (U+202A and its kin). Found by reading | They are trimmed | `a_name_loses_the_marks…` |
| `zstd --long=31` and `xz` with a 512 MiB dictionary were called damaged. A byte order mark before FASTQ was not named | Still refused, with the cause | `a_sound_file_with_a_huge_window…`, `a_byte_order_mark_before_a_read_is_named` |

Refusing every field that an op does not use was rejected: scripts that fill one template for all ops work today. A stray `abort` or read spoils nothing,
since clients abort after a failed commit. With no transaction open, a stray label is only `invalid`, as before.

## What held

**Libraries under faults.** Sixteen processes each rewrote one file or dataset for 85 s, and read it back after every try. They used Python 3.12, pandas 3.1.2, pyarrow 27,
zarr 3.5, dask 2027.1, xarray 2026.12 and h5py 3.16.

- Outside a transaction: CSV (plain, gzip and zip), Parquet by pandas and by `ParquetWriter`, Feather, HDF5 and fsspec's zip filesystem.
- Through `txn.filesystem()`: HDF5, partitioned Parquet, zarr, dask, and xarray on dask. By URL within `with spec.transaction`: partitioned Parquet, zarr and dask.
- Nine faults came in turn. The coordinator, one datanode, all datanodes and all namenodes were each killed, and each paused, for 3 to 6 s. The clients' timeout was 4 s.

5,216 writes returned, 15 raised `Unavailable`, one `Conflict` and one `OutcomeUnknown`. Each read gave the whole of the last write that had returned, or of the unknown one. `fsck` found nothing.
Ctrl-C at any call within `start_transaction` begins nothing (`test_ctrl_c_within_start_transaction_begins_none`).
The examples in 0.1.0's guide and in today's ran unchanged.

**Real tools' output.** 193 pairs of a file and a format each ran as a job, split at 37 KiB and whole, and the parts were compared byte for byte. The files came from gzip, pigz, bgzip, bzip2, xz, zstd,
pzstd, samtools and seqtk, with their options for threads and levels: whole, joined, padded, cut short, and with a page of zeros. Others had empty, wrapped or 400,000-base reads, lone reads, or a log line.
BAM, tar, zip, lz4, zlib and UTF-16 were refused. Of 386 jobs, 210 gave the right bytes and 164 rightly failed. Ten are in the table above, and two below.

**Files as editors save them.** Of 12 forms of a sample list, 26 of a spec and 23 of a `batch` script, none was misread. Twenty were refused, each with its line or its cause.

## What is left

- A FASTQ file that is cut within a read's name, and joined to another, passes. Every read in it is well formed, and a name may hold `@`.
- A file of `fs.open`, or a text file of `spec.open`, that the program itself drops gives only a warning outside a transaction, as in 0.1.0.
- If Ctrl-C skips the end of a `start_transaction` and the program carries on, later writes by URL belong to it, and only a warning at exit says so.
- A lost file is reported late, so a program may by then have removed its source on a local disk. `os._exit` skips the report, as most workers of `multiprocessing` do.
- In `batch`, a misspelt path, or a `txn` that is left out, cannot be told from what was meant.
- Not tried: dask's distributed scheduler, faults on the network, and node failures during the jobs above.
