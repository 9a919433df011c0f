# Has any promise become weaker since 0.4.0?

Every change to `docs/` and `README.md` between `caa620de` and `0efe7ad2` was read beside the 374 promises of 0.4.0, but for the mount's guide and `docs/internals`.
Of the latter, only the list of promises was compared, row by row. A promise counts as weaker if something that it covered is now excepted, or admitted as if by design.

## Weaker

Each has its old words back, or says that it is a known issue. Each breach is an open bug with a test.

| promise | what had been added | the bug |
|---|---|---|
| O23: no rack gets three fragments | "Only where no place is left for them does a fragment wait as a third" | [third-fragment-waits-in-a-rack](../bugs/third-fragment-waits-in-a-rack.md) |
| M16 and M36: an idle holder gives way | "with no writable mapping" | [idle-mapping-keeps-out-all-writers](../bugs/idle-mapping-keeps-out-all-writers.md) |
| a datanode's file can only read blocks | "Only then can one datanode's key revoke others" | [one-datanode-revokes-a-user-in-a-restore](../bugs/one-datanode-revokes-a-user-in-a-restore.md) |
| I1 and I3: a rule's removals commit with it | "A job fails if it removes a file that you may not read" | [snakemake-cannot-remove-an-unreadable-file](../bugs/snakemake-cannot-remove-an-unreadable-file.md) |
| I3: a rule sees the filesystem as it was | "Each file shows one link", under `own_data` | [snakemake-rule-sees-one-link](../bugs/snakemake-rule-sees-one-link.md) |
| U8: an export brings its destination up to date | "It fails if it cannot remove the file of another user's export" | [export-killed-before-a-reboot-blocks-another-users](../bugs/export-killed-before-a-reboot-blocks-another-users.md) |

Two more were already listed as bugs, but the manual stated them as rules: the conflicts of 0.4.0's mounts, and the refusals of a cache over a wrapper. It now calls them known issues.

## Not weaker

| words | why |
|---|---|
| A cache in a transaction "may fetch none, except" | 0.4.0 promised nothing of unchecked caches, and warned that they can give uncommitted bytes. Now they cannot. The exception is to the refusal, for a cache that ends before its transaction. The changelog has the upgrade step. It was reworded, since "may" read two ways. |
| A cache refuses to append or patch | 0.4.0 warned that those begin from an old or missing copy. The changelog has this too. |
| J56, "unless the job has `duplicates = false`", and K20, "a diff that may not list some folder exits 1" | Both are word for word as for 0.4.0, and so are the sentences of the manual behind them. They are new only to the list. |
| A restore's "`/` counts as such unless" | It narrows a new refusal, which keeps a restore from opening saved files to more users. What is restored is as promised, and a new name is not refused. |
| An export's "If it may not write there" | 0.4.0 did not fence exports at all. This says how the fence works in a closed folder. |
| After a cold start, work waits for half of the datanodes | It costs time to keep old rows from being served. No promise had a bound for a cold start. |
| `--timeout` does not end the wait for a quota's count | The count is progress, which `--timeout` has never limited. It ends an exception to Q8. |
| Slurm's commands in a script wait out any outage | So do a task's (J30). |
| A change of mode, owner or links makes a job stale | J26 asks for that, if a task saw them. |
| More fields of a `stat` can conflict | Only if the transaction was told them, as B4 demands. |
| Shedding spares some scheduled snapshots | It passes over those whose deletion would free too little. K6 is there to free room, and deletes nothing more than it did. |
| A Snakemake rule changes a file by only one of its hard links, and `chgrp` fails | 0.4.0 said that hard links become separate files, and that `own_data` shows every file as the task's. |
| The limits on totals 100,000 folders deep, on 625,000 ended scripts, and on shipped names that are not UTF-8 | They are clear refusals of input that no promise covered. |

B20, T22, J24, M34, Y4, Y6, I4, O11, O32, Q8 and U7 have other words than they had, and each is as strong or stronger.

## Tests of the known issues

Each of the README's 93 lines was matched with a script in `bugs/open` or a strict `xfail`. 88 had one. Four say why they have none: three need an older release, and one needs hundreds of datanodes.
The fifth, of Spark, had only a script that is too slow for CI. One line named two ways and tested one, and now tests both.
Fourteen scripts say that timing decides, so CI passes whether or not they show their bugs.
