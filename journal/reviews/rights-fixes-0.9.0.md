# An independent test of the fixes to rights

It read the changes behind [closed copies](../closed-copies.md), and ran most cases on the program before and after them, as separate processes.

## New bugs, mended

- [`cp -p` and `tar x` of a colleague's file](../bugs/half-privileged-cp-p-fails-for-a-known-owner.md) failed for root with an ordinary key, and `cp -p` for an administrator under a task account.
- [`user sync` needed `--force` for ever](../bugs/sync-needs-force-for-ever.md) once a primary group was gone.

## Older bugs that the fixes left

| bug | cause |
|---|---|
| `cp --at` by somebody outside a file's group gives that group's rights to their own. | It sets the original's mode again after the clone has been narrowed. |
| An `import` into a folder with names of its own can still give it to another owner, or take its sticky bit or its default ACL. `export` changes owners and default ACLs so too. | The guard compares only the rights of the group, the ACL's entries and everybody else. |
| In a user namespace, `shutil.copy2` and `cp --preserve=mode` open a copy to an inherited entry that the original lacks. | They do not make their file private first. |
| `import`, `cp -r` and `mv` can make a folder at the site path. | Neither a rename nor a clone is checked. |
| Root's `cp -p` with an ordinary key fails for a file of a group that the user is not in. | The cluster refuses that group, and `cp` forgives no refusal to root. |

## Costs that users will meet

- In a user namespace, `sed -i` of a file of mode 640 that a default ACL shares takes it from those it was shared with. So does `chmod 750` of a private folder, and neither says so.
- An administrator under a task account can no longer `setfacl` another's file on the mount.
- An `export` of a folder of mode 750 into another group's shared folder closes that to its group.

## What found nothing

| tried | count |
|---|---|
| Drawn changes of modes, owners, groups and ACLs, then `import` and `export` onto the earlier copies, compared with the local tree | 160 rounds on 40 trees |
| An import of 18,120 names while the coordinator, or every namenode, is killed and started | 3 |
| Tasks with a mount under an account, while the coordinator is killed three times | 60 |
| Common tools on colleagues' files and further groups, in a script and in a task under an account | 17 lines in each. Those that fail failed before too. |
| Ways in which a task's output can be copied from a closed file | 7 |
| An ordinary user's exports: new, repeated, into shared and write-protected folders | 6 |
| `import`, `cp --at`, `run --mount` and both kinds of backup before an upgrade is finalized, and links after new secrets | 1 run |
| Backups to the cluster's own gateway, with and without a prefix | 2, both refused |

Not tried: a copy that waits through a restore of the metadata, a metadata backup on full namenodes, other S3 servers, and a worker or an everyday mount without root.
