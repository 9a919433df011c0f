# Can Snakemake, Spark or the faster mount give a wrong answer?

This is an independent review, at `86ddac4`, of the [Snakemake executor](../snakemake.md), the [Spark committer](../spark.md) and the mount's [changes for speed](../mount-speed.md), against
their guides. We read the code, and tried what looked wrong on a local cluster. We killed no node, and did not run Spark. **The review changed no code.** It mended the guides, which now state each finding.

## Findings, worst first

| | what happens | how we know | the mend that we would make |
|---|---|---|---|
| 1 | **A rule's `rmdir` destroys another job's committed output.** The folder is empty in the rule's snapshot, so the overlay marks it removed, and `store_leaf` runs `rm -r` on what is there now. The warning is only for files. A folder that is removed and made again goes the same way. | Run. One rule ended with `rmdir shared \|\| true`, after another had published `shared/y`. That file was gone, with no warning. On a disk the `rmdir` fails. | Remove only what the snapshot had, and keep a folder that still holds something. |
| 2 | **Spark reads a folder that it cannot list as empty.** The mount opens any folder and fails at `readdir`, and `java.io.File.list` takes that failure for the end. `MountFileSystem.listStatus` trusts the result. The same holds for `EIO` in an outage, and for `ESTALE` when an overwrite has just replaced the folder. | `File.list` gave an empty array, and no error, for another user's folder of mode 700 that held a file. The rest is from reading. | List with `Files.newDirectoryStream`, which throws. |
| 3 | **A reader can get part of a partition during an overwrite.** `listStatus` passes over each name that has gone before its `stat`. The guide said that readers never see part of a table. | Read. | List again, or fail, when a name has gone. |
| 4 | **A failed rule's removal commits** if the folder that it removed holds its log. `is_kept` keeps a log's ancestors, and `store_folders` then replaces such a folder. | Run. `rm -rf out; mkdir out; echo said > out/log; false` lost `out/other`. So did a `directory()` output with its log inside, under `--keep-incomplete`. | After a failure, only make a log's ancestors. |
| 5 | **On a mount for all users, a lock can pass on before its holder's writes commit.** Closing any descriptor of a file drops the process's `fcntl` locks, but `flush` commits only for one that can write. | Run. The holder wrote `1` over `0` and closed a read-only descriptor. Another account took the lock and read `0`. | **Mended since, with a test.** Write back in `flush` whenever it releases a lock on a shared mount. |
| 6 | **A Spark job can fail after it has committed, without saying that it may have.** If `pactfs batch` dies during the commit, the message is only that it has ended. Repeating an append then doubles it. | Read. | Say that the outcome is unknown, as `resolve` does. |
| 7 | A job that a killed Snakemake left is cancelled only by a run that gives it the same name. After a rule is renamed or regrouped, the old job can overwrite the new one's output. | Read. | Cancel every job that has a description in `.snakemake/pactfs`. |
| 8 | A rule's process that leaves its process group is not waited for, so its output is published short. | Run, with `setsid`. On a disk Snakemake does not wait either, but the bytes arrive. | Wait for every descendant, as `run --mount` does. |
| 9 | Spark's protocol is silently not used under a bind mount of a folder within pactfs. | Read. | Refuse, or work out the path from the mount's root. |
| 10 | A file that was just made has no version until it is read. If another mount removes it first, that read gives `ESTALE`. | Run. | None: it is an error, not a wrong answer. |

## Mended since

Each of these has a test in [the executor's suite](../../integrations/snakemake/tests/test_executor.py), which failed before the mend. The guide no longer lists them.

- **1.** A folder's removal takes only the entries that still have the snapshot's size and time, and the folder stays if it holds any other.
- **4.** After a failure, the folders that lead to a log are made if need be, but never removed or replaced. That covers one that was removed and not made again, too.
- **8.** The task adopts its rule's orphans, and the rule fails if one is still running when the process group has ended. We did not wait for it, as the table proposes, since a daemon would hold the job for ever.

Spark's three have tests in [its suite](../../integrations/hadoop/tests/test_listing.py), which also failed before the mends.

- **2.** `MountFileSystem` lists with `Files.list`, which throws. Another user's folder of mode 700 had listed as empty, and now gives `AccessDeniedException`. An outage was not tried.
- **3.** When a name has gone it lists again, and fails after five listings. While a folder of 20 files was overwritten without a pause, the old code found 0, 7 and 18 of them. Of 1,500 listings by the new code,
  108 found all 20 and the rest failed: 20 at that bound, and 1,372 on another error from the mount, which is not retried. We take those for `ESTALE`, but recorded only the exception's class.
- **6.** Any failure to hear from `pactfs batch`, once the commit is being sent, says that the job may have committed, and names the transaction to ask about.

Hadoop's own listing still has 2 and 3. It is used without `MountFileSystem`, and for a path that reaches the mount through a symbolic link, as the guide says.

## What held

- **The mount's speed.** We found no stale `open`, `stat` or listing. Every lookup and `stat` asks the coordinator, every listing starts afresh, and every open of a file that was not just made takes a new version.
  A descriptor with uncommitted writes showed them laid over another client's overwrite, truncation and change of mode. Cached locations are kept for one snapshot, and a removed file read back its new bytes.
- **Spark's commit.** One manifest is kept for each task, and a repeated commit fails on its first rename. So we found no way in which one job publishes part of its output, or any of it twice.
- **Snakemake.** Files' modes and times were kept, a link that a rule replaced was not written through, an old output stayed while its rule ran, and a second run had nothing to do.

## What is still short of the aim

The mount is twice as fast as GlusterFS only for SQLite, as [its journal](../mount-speed.md#the-result) says. fsx [fails with its whole mix](changed-fault-tests.md#from-33d6a54-to-86ddac4) on two of the three mounts.
Snakemake's local rules are neither atomic nor refused.
