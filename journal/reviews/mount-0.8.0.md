# The mount's shortcuts in 0.8.0

An independent review of `071aff8a` to `4566f7a7`: the torn line's fix, blind appends, kept listings, deferred creates, SQLite's queue and shared pages. Every change was read. Everything ran as root, on one busy machine.

## The five promises that had become weaker

| what | showed | state |
|---|---|---|
| An `fstat` of stdout or stderr was not validated | `test -s /dev/stdout \|\| echo header` committed a header after another client's line. C's `fseek` to the end, and Python's `os.fstat(1)`, committed a wrong size. | Mended. Only [glibc's choice of a buffer](../blind-appends.md) is excused. |
| Nor is the position after an append | A transaction committed an offset of 1 for 7. | [Open](../bugs/transaction-commits-an-appends-wrong-position.md), and now a known issue. |
| A descriptor with shared pages followed no appends | A script that made a file with mode 444, and read it while it wrote, found a false end. So did a reader of a file that was appended to after a `chmod`. | Mended. A file that the script is writing is not shared, and a read at an outgrown end gives `ESTALE`. A lock's `ESTALE` stays, as a clear error. |
| A small file's mapping could see an append 2 s late | So could a plain `read`. While its mount kept opening files, five reads of five missed an append that was 0.8 s old. | Mended: none of five. A pin waits only while the folder's lease shows the file unchanged. |
| SQLite may wait past its busy timeout, and a quota may refuse a deferred create late | The quota failed the run and named itself, and nothing committed. The wait was only read. | Kept. Neither gives a wrong result. |

These tests failed before their fixes: `appends_conflict_only_if_the_program_has_read_the_file_or_asked_its_size` with its new rows, and two new ones in `mount::shared_pages`. The small file's delay has no test, since that would assert seconds.

**What the fixes cost.** `cat >> log` and `python3 work.py >> log` conflict, since those ask. So does bash's `echo` with another glibc than the mount's, on other processors than x86-64, or where the mount may not trace it.
`echo`, `printf`, `date`, `awk`, `sed` and `perl` did not, and eight tasks that each appended and slept for 2 s took 2.2 s.

## What held

| trial | result |
|---|---|
| 40 random changes of modes, ACLs and users' groups, on a path's folders and files. After each, two users each looked through a standing mount and two new ones. | All 240 views, of which 147 had refusals, agreed with that user's under `--no-leases`. |
| Deferred creates among default ACLs, umasks, setgid, renames, links and a name that is too long | All 73 modes, numbers, counts of links and sizes were saved as they had been shown. |
| Two scripts read a shared file plainly, by `O_DIRECT` and by `cp`, and run a shared program. Another client then appends. | Every byte was right. Old descriptors gave `ESTALE` at the end, and new ones had the append. |

By reading: a kept listing's key has the user's name, groups and rank, and its lease covers the path and that user's rights. Shared pages are kept by user and version, and nothing is written through them.

## Not looked at

- The torn line's stress was not repeated, and no mount ran without root.
- No fault was made while pages were shared. `sendfile` and a mapping of an outgrown version still end at its size, with no error. So does a `read` in an outage.
- The requests of a cold import were not counted again.
- `UseSizes` and deferred creates have scripted tests, and are in no simulator.
