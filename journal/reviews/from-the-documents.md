# Review: deploying and running a cluster from the documents alone

An independent review that began with only the README, `docs/` and the Debian package. It read no source until the last runbook was under way. The machine was busy, so no time here is a result.

## The setting, and what was substituted

Eleven hosts, each with a network, a host name and overlays on `/usr`, `/etc` and `/var` of its own: the nine of [Deploying](../../docs/operating/deploying.md), an administrator's and a user's.
The package was installed on each with `apt`, and later purged from one.

- **There was no systemd.** A stand-in for `systemctl` read the installed units. It honoured `ExecStart`, the environment, the credential, the state folder, `User`, `NoNewPrivileges`, `Restart` and the reload's signal.
  It ignored the `Protect…` settings, `PrivateTmp` and the limits, and it left out `--own-cgroup`. So the units' sandbox and the workers' cgroups are still untested.
- Files were copied between hosts through a shared folder. Each worker had `--slots 2`, and the test under load had a scale of 0.1.
- The two releases for the upgrade were programs that know format 1, and formats 1 and 2. Each was put into a copy of the package, with a version number of its own.

## What was done

| runbook | what was checked |
|---|---|
| Deploying | Steps 2 to 7 worked as written, the first time. |
| A pipeline, as an ordinary user | `bwa` and `samtools` on six samples, then `bcftools` with a reduce. One FASTQ file was cut short. After it was mended, `job resume` ran one alignment more. All six samples' alignments and variants equalled those made without pactfs. |
| A leaver | Her running job failed and its process was gone, her key was refused, and her files, snapshot and kept work were dealt with as the page says. |
| Moving data | 1,400 entries with a 300 MiB file, hard and symbolic links, a FIFO, a sparse file and unknown owners. The import was killed and resumed. After a second pass `rsync -aHc` found the export equal to the source, but for a link removed meanwhile, as documented. |
| Backup and restore | After the backup, two trees were removed, 100 MiB written and a user revoked. All namenodes were killed and emptied. The restored tree equalled an export of the backup, `fsck` was clean, the running job had failed, and a new one ran. The restore was then repeated from a later backup. |
| Upgrade, going back, upgrade, finalize | Throughout, an old client wrote small files and ran the pipeline in a loop. All 832 writes succeeded and read back. All 34 jobs published with no failed, interrupted or recomputed attempt, and their outputs equalled the first run's. Finalizing early was refused, and so was an old datanode afterwards. |

## The stumbles, worst first

1. **After a restore, a leaver could not be revoked again.** A user was added after the backup, and then revoked. The restore made her key good, as the page warns, but repeating `user revoke` said "there is no user called eve",
   and `user list` did not show her, while she could list the filesystem. Adding her and then revoking her worked, but nothing said so. The same fault was found separately, and mended before this review ended: `user revoke --force` takes an unknown name, and the refusal and the runbook say so.
   The plain command still refuses, since a misspelt name must not look like success. **The cluster still cannot list such keys**, so the operator's own record is the only guide.
2. **Step 2 of the restore did not work when starting again.** It gave stop, move and start "on each machine". Done so while the namenodes run, each emptied one copies the others, and the restore then says that they hold a filesystem and sends you back to step 2.
   Its `mv` also put the second old folder inside the first, and it ignored `FOLDER`. The page now stops all of them first.
3. **A job that had only waited for a failed one gave advice that is refused.** `job wait call` said to run `job resume call`, and to read logs that were empty. It now points to the first job that failed. The guide also says that `resume` does not wait for the followers.
4. **A deleted backup came back with the restore**, without its file, and would have kept its blocks for ever. The page said that earlier backups return, but no step removed them. Step 8 now does.
5. **`export` did not make the folders above its destination**, though `import` does. Now it does.
6. **`ls -l` and `stat` showed mode 2750 as `drwxr-x---`.** Shared project folders rest on that bit. They now show `s` and `t` as `ls` does.
7. The upgrade said to delete the first backup, but not how. Removing its file alone would keep its blocks. The page has the command now.
8. The table of the package's files lacked `mount.pactfs`.

Item 1 has a test of its own. Items 3, 5 and 6 each added a check to an existing test.

## Left alone

- The restore begins with "stop the users' work", but no command shuts users out, and the empty filesystem is writable.
- An administrator's `quota list` has rows for `node:sched1` and `pactfs:jobs`, which the page on quotas does not explain.
- `pactfs ls` takes only one path.
- The reviewer put `pactfs dashboard` in a script, where it never returned. It serves the link until it is stopped, and says so.
- Every job of the upgrade's loop had three duplicates, from the first on. Their commands began with `sleep`, and [sleeping attempts](../../docs/concepts/scheduling.md#duplicates) are duplicated by design.
