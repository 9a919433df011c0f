# Queries at members, and snapshot isolation, in 0.8.0

An independent review of queries at members, snapshot isolation with `mount_at` and the Snakemake executor, the restart of tasks whose user leaves a group, and an import's drafts.
Everything ran over loopback, on one machine whose load was 35 to 90.

## Found

| what | state |
|---|---|
| [A rule that renamed a folder and then removed it destroyed others' writes](../bugs/snakemake-renamed-folder-hides-a-clash.md) | mended |
| [`mount_at` told which names exist in closed folders](../bugs/mount-at-tells-of-closed-folders.md) | mended |
| The guide said that nothing which a rule reads can conflict. But `cp`, and `cat` into a file, share blocks, and that is validated. The rule runs again, and its result is right. | The documents now say so. |
| If a rule and a rival make one folder with different modes, the rule runs again, and can overwrite the rival's file in it without failing. That is the result of running one after the other. | The documents now say so. |
| One of about 90 raced rules failed with status 1, and changed nothing. Its log was not kept, and 32 more runs of that case did not fail so. | not explained |

## What held

| trial | result |
|---|---|
| Twelve readers query the three namenodes directly, while a writer renames two files together. A member and the coordinator are each paused, killed and brought back. | In 13 runs no answer showed half a commit, or less than had been acknowledged or shown elsewhere. It is now the test `hostile::member_reads`. |
| Six users lose a group or their key while they stat a file, four of them while a member is paused | Of 160,000 stats sent afterwards, none succeeded. |
| A task's user leaves a group while its worker is paused, and then the coordinator is killed | The task started again without the group. It is now a test in `jobs::revoking`. |
| 26 kinds of race between a rule and another writer, with Snakemake 9.27: removals, renames, links, truncation, `sed -i`, new folders | But for those above, each failed the rule or kept both changes. `fsck` found nothing missing or corrupt. |
| Three such races with the coordinator killed while the rule runs | The clashes were still found, and reads still caused no conflict. |
| Six rules run on a local disk too: pipes, `tar`, SQLite in WAL mode, `mmap`, removed open files, appends side by side, sparse files | Names, modes, link counts and bytes were equal. |
| The scripts of four Snakemake bugs of earlier releases | None showed its bug. |
| An update by `import` is killed, the source changes, and it is run again. Once its draft is beside the tree, and once inside. | Another user's `get -r` and `du` gave the old tree. The second run gave the source's bytes, and left no draft. |

## Can readers stall commits?

No stall was seen. By reading, a member's applier waits only for the reads that are running, each of which is bounded, and votes wait only once 16 MiB are unapplied.
They do slow commits. With 16 clients that list a folder of 20,000 names without pause, on 16 cores:

| one writer's commits, two alternate runs | alone, median ms | with the readers, median ms | p99 | longest |
|---|---|---|---|---|
| 0.7.0 | 1.0, 0.9 | 4.3, 3.3 | 32, 23 | 42, 43 |
| 0.8.0 | 0.8, 1.0 | 7.0, 4.4 | 61, 48 | 80, 61 |

Each time is the mean of two commits. All namenodes shared those cores, so this does not tell the lock from the want of a processor.

## Changed tests

No fault test became weaker. `mount::folder_leases` now counts the calls to every namenode, which is stricter. The simulator's check of decisions only passes over COMMIT's new field.
A namenode's test of rights now expects a refusal where a barred session used to be served.

Five of the executor's tests changed with its behaviour. Removing a folder in which others wrote now fails. `touch` no longer clashes. A `chmod` of a file that another has removed is no longer tested.
A file that `sed -i` replaces no longer keeps its copies. A link to a file that may only be read is refused.

## Not reached

Cut-off and rolled-back namenodes were only read, and not run. Nor were members tried after a restore, or while they take a checkpoint.
Snakemake was not run on a worker that is not root.
