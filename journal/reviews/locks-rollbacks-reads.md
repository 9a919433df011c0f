# Resumed jobs, locks, rollbacks and reads

An independent tester ran the real programs of 63d28d10, on local clusters.

| part | what was tried | result |
|---|---|---|
| resuming | 296 random jobs that write, move, remove, link and chmod, with others doing the same before `resume`. 129 needed `--accept`, and 23 `--skip-failed`. | Others could not change unnoticed what a finished task had only read, and each of 159 later changes made its job stale. 25 were stale as soon as they had published. |
| `--skip-failed` | After a refusal, a failed reduce and a restart; with every map failed; in a chain. | Held. Mending a skipped map's input is refused as that "of a finished task". |
| site path | Links through it in inputs, `data`, mounts and commands. | [A new site path was no change](../bugs/new-site-path-leaves-jobs-up-to-date.md). |
| locks | SQLite, flock(1), `flock` and `fcntl` with mappings on two mounts, beside readers with no lock, for 75 s: coordinators killed and paused, mounts paused for 2 s and 25 s. | Failovers held. [Lost locks went unnoticed](../bugs/lost-lock-goes-unnoticed.md). Three runs after the fix held, with readers on a third mount too. Nothing hung. |
| rollbacks | Backups from when all, most or one datanode was away; newer commits only on those; only names; coded blocks; after failovers; two empty namenodes; arbiters that ran on; one backup three times. 13 writers waited in each. | No write was confirmed, and the newer folders found all their blocks. |
| reads | 1,031 reads of 40 MiB by 12 hosts at once, and 57 puts, while datanodes were killed and paused. Patched, truncated and coded files. | Every byte was right. We did not count how many were passed from reader to reader. |
| outages | Tasks that wait for datanodes, reading their input, `data`, a mount or by a command. | Cancelling frees their slots at once, and `forget --force` fails their reads at once. After 70 s away, each finished in its first attempt. |

## Left

- A resumed job's `data` shows an old file, and does not fail, if the job replaced it and others then only set the new one's mode. So it does through a link that the job replaced, if others then
  changed what that path leads to now. Both are what the tree would be without the job, but the manual says that the task fails. That [has since been fixed](../bugs/resumed-data-hides-change-to-replacement.md).
- The model compared by path, where the rule goes by name, so its other differences had to be judged by hand.
- With `mount = true`, a command that ignores a failed read is published. Only `data` promises otherwise.
- Rights on the Unix socket and among passers were judged from the code alone.
