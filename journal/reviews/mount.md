# An independent test of the versioned mount

Can plain use or ordinary faults make the mount lose confirmed data, or answer wrongly? Yes: it had eleven faults, of which two lost data silently.
The test had the code, the guide and the known issues, but not the mount's own journal. It took 45 minutes on one busy machine, with debug builds.

## Finds

| what happened | found by | outcome |
|---|---|---|
| **Two h5py programs on two mounts each added a dataset to a new file, and both succeeded, but one was gone**: over 50 of 150 files, and none on a disk. HDF5 reads the size before it locks, and a `flock` with `LOCK_NB` could wait 20 ms and succeed. | h5py | Mended. Then 0 of 1,050 datasets were lost. |
| **A hole punched over the end of uncommitted writes shortened the file**, from 12,288 bytes to 4,096, and `close` succeeded. | the model | Mended. |
| A reader got zeros from a log that was only appended to, while another program on its mount locked that log. | appenders and readers, some with locks | Mended. Then no zeros in 5,500 reads. |
| A write that was refused with `ESTALE` was read back from the page cache. | the model | Mended. |
| One program's appends landed out of order, and outlived its own `truncate`, once another client had appended. | reading the code | Mended. |
| An appender that took a lock kept its old size, so a table got two headers. | reading the code | Mended. |
| `O_TRUNC` through `/dev/fd/N` succeeded and did nothing. | reading the code | Mended: it gives `ESTALE`. |
| An append waited 30 s and failed with `EBUSY`, beside an idle descriptor of the same mount. | the model | Mended. |
| A mount that woke after losing its lock removed the SQLite journal of the next holder, in 10 of 24 databases. Both programs got errors, and no row was lost. | SQLite, and a pause of 28 s | Mended by fencing: 0 of 24. |
| A reader with no lock read half of each of two versions, since another program on its mount took a lock. | reading the code | **Open**: `lock-changes-anothers-version`. |
| Under `--all-users`, another user could run a program of mode 0744. | trying rights | Mended, by its author's test alone. |

Two more became the contract, and are in the guide. A lock does not bring a descriptor of another version up to date, and `tail -F` does not notice that another client has emptied a log.

These were seen and left:

- While a reader follows an append, one read can end at a page's edge within it. The next read has the rest.
- Programs that lock a log got `ESTALE` 30 times in two runs of 40 s, while others on their mount appended to it without a lock. One run after the last mend had none.
- A revoked user's append fails the other users' descriptors for that file on that mount. They are told.
- Anybody who has an `O_PATH` descriptor of a file can change its mode after it has been removed. That gave no access.

## What held

- SQLite with three kinds of journal, with `mmap` and with reopening; `filelock`, hard and soft; and h5py on an existing file. Each had three programs on two mounts, while each namenode was killed in turn. Every confirmed change was there.
- Counters under `flock` and `lockf`, by `write`, by appending and through a mapping. Appends of up to 300 KB from four programs: none torn, lost or repeated.
- git (racing pushes, `gc`, edits of the same size), make, `rsync -aHX`, tar, `cp -a`, `samtools sort` and `index`, and `tail -f`, each across two mounts.
- 3,600 random steps under `run --mount`, mixed with `pactfs` commands. A job of 31 tasks that overwrote unaligned parts of one file, by `pwrite` and by mapping.
- About 50 ways for one account to read or change another's files, attributes and FIFOs, while the owner kept them open and cached, on both mounts. Only the program of mode 0744 got through.

## The model

`verify/mount-model/run` gives each call to a mount and to a folder on a local disk, which supplies the answers and the errors. All that it adds is the set of versions that each open file may show.
With `--plant` it flips a byte behind the model's back, and both runs that did so named that byte.

Before the last mend, seeds 1, 12 and 13 as `nobody` and 7 and 14 as root held for about 20,000 steps, through 81 faults and 10 pauses past a lease or a lock. After it, seed 21 held for 3,200. Earlier runs failed:

| seeds | why |
|---|---|
| 1; 2, 3, 4 and 6; 7 | the punched hole; the refused write; `EBUSY` |
| 1 | The model took a locked descriptor to share pages with later opens, which the guide does not promise. |
| 2 | The model required each uncommitted write of a commit to extend the last, for a reader to follow it. |
| 1, 2 and 6 | The model's sets of versions doubled with each append, until the machine's memory ran out. It now has a limit. |
| 1 and 12 | The read that ends at a page's edge, above. The model now allows just that. |

Its calls do not overlap, so it missed the races of HDF5 and of the zeros. Most of the finds need a descriptor that has outlived another client's commit, and that is where to look next.

Not tried: `--max-age` above 0, a killed mount, networks that are cut, full disks and quotas, files over 200 MB, `O_DIRECT`, and a mount that is served by anybody but root.
