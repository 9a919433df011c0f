# A job stays up to date when a folder's time changes (open)

**Showed.** A task printed a folder's time of modification, through `data` or its mount. After a `touch` of that folder, or a new name in it, the job was up to date, and a fresh run printed another time. 0.7.0 did the same, and for files too.

**Cause.** A folder's times are in its activity row, which every new name in it rewrites. [The rule](../up-to-date-by-version.md) leaves that row out, or a job would be stale by any new name beside any of its paths.

**Fix.** In part. The time now counts if it was set while the folder's names stayed the same. It also counts, whatever changed it, if a task listed the folder or looked at nothing in it.
The cost is that `test -d` makes a job stale by any new name in that folder.

**What is left.** A task uses a folder's time and reads a file in it, and somebody then adds another name there. The kernel asks for a folder's attributes whenever a path passes through it,
so a mount cannot tell that from reading the file alone. We weighed three ways to close it:

| option | why not |
|---|---|
| "Cannot tell" whenever a folder on a path has a new time | Two jobs that read `/project/ref` and publish in `/project` would outdate each other for ever |
| `data` shows one fixed time for all folders, as Nix does | `find -newer` and `tar` would be wrong at once, and a task's own mount cannot do the same |
| Mount without `default_permissions`, so that only `stat` asks for attributes | The kernel keeps tasks' accounts apart by that. And Python's `realpath` calls `lstat` on every folder of a path |

**Test.** `a_folders_time_counts_unless_a_task_only_went_through_it_and_its_names_have_changed`, in `job-api`. [A script](../../bugs/open/job-misses-a-folders-time) shows what is left, and is expected to fail.

**Found by.** [An independent review](../reviews/losses-0.8.0.md).
