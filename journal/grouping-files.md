# Small files that share a map

`split` cut large files and never joined small ones. So 1,000 files of 1 KB took 1,000 tasks, each with a process and a commit. With `group_files = true` they take one.

- **It is off by default.** Existing commands use `$PACTFS_INPUT`, or expect a header on the first line of stdin. A grouped map has no `$PACTFS_INPUT`, even with one file, so that such a command does not work only by luck.
- **Files are grouped in the order of their paths**, and not packed by size or by machine. A new scheduler must make the same plan, and the records of a job list files in that order.
- **Those records keep their layout.** A file with no task of its own shares the task of the file before it. So resuming notices a change to any file of a finished map, and `why` names them all.
- **A map has at most 1,000 files**, since their paths travel in its order. The worker reads up to 4 MiB of them with one request.
