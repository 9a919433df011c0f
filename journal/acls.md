# ACLs

## The problem

A trial found that an owner could not share a folder with a second group, which kept a centre from leaving Lustre. About forty places judged by a mode or copied one. Each of them could leak once a mode's middle digit may be a mask.

## Where they are kept

| option | verdict |
|---|---|
| Among the extended attributes, which are a row of their own | Every step of a walk would read a second row, or a flag. Validation, leases, "up to date" and tombstones would each have to learn of that row. |
| A table of distinct ACLs, with an id in the inode | It saves room, since most are inherited. But the table needs counting or collecting, and is one more thing for snapshots and members to get right. |
| **At the end of the inode's row** | Chosen. Whatever notices a changed mode notices a changed ACL, with no new code. |

A row without one is byte for byte what it was, which a test asserts. One with an entry for `imaging` has 15 bytes more, and a folder with both ACLs about 30. The price is that each file repeats its folder's entries, so one ACL may name only 100.

On the wire each stat and each change of attributes has one byte more, and a mount's create sends its umask. That one byte broke a test: 55,000 files no longer fitted in one step, whose bound had been set with no slack. The bound rose by a sixteenth.

The owner's entry, the mask and `other` are stored only in the mode, so `chmod` is unchanged.

## One function for all who judge by a mode

`Permissions::allow` is the check. Everything else asks `plain_mode`, the widest mode that lets in nobody whom the ACL keeps out. That serves the summaries of who may remove a tree, the test for a public file that caches prefetch,
an administrator who follows a user's link, a tombstone's closed folders, and each copy to a place with no ACLs. An exhaustive test over 4,096 ACLs and 16 users shows that nobody gains by it, or by the loss of any entry.

## The mount

| option | verdict |
|---|---|
| `FUSE_POSIX_ACL` | The kernel would judge by cached attributes and this machine's groups, and not the coordinator by the cluster's. |
| The mount applies the umask, from its last stat of the folder | A default ACL that was set a moment ago would be missed, or one that was removed would leave a file open to all. |
| A umask in `Create` and `Mkdir` | Every caller would change, and every create carry it. |
| **`FUSE_DONT_MASK`, and an operation that sets a umask for its step** | Chosen. |

Without `FUSE_POSIX_ACL`, Linux hides ACLs from a mount that was made in a user namespace. There we show the plain mode.

## What a copy gets

Linux's tools disagree: `cp` inherits and drops the original's ACL, and `cp -p` does the reverse. Our copies keep modes, which argues for `cp -p`. But then a `put` into a shared folder would not be shared, which is the commonest case.
So a copy keeps its original's ACLs if there are any, and otherwise inherits within its mode. In a tree it inherits from above the top, and not from its own folder's copy, or a file that had been taken out of a share would be put back in.

An `import` into an existing tree could have kept that tree's ACLs. But a right that was withdrawn at the source would then last, so it replaces them, as it does modes.

## Beside the kernel

`acls_at_random.py` makes the same calls as four users on a mount and on tmpfs. The test runs 10 seeds of 300 calls. In 150 further seeds of 500 calls, every answer was the same. Of those, 39,904 reached a file that existed, and 22,432 were refusals.
One difference is left out of the test, and has nothing to do with ACLs: `rmdir` of a file in a closed folder says `ENOTDIR` on any FUSE mount, and `EACCES` on tmpfs.

Two rules came from reading the kernel's behaviour and not acl(5). An ACL whose mask is empty is ignored. And listing a folder with stats is two checks, which different groups may pass, while `access(2)` is one.

## What it costs

`ls -l` used to be told once that the mount has no ACLs, and asked no more. It now asks of each name, as on any filesystem that has them. In three alternate runs on a busy machine, 2,000 leased files took 0.16 s before and 0.24 s after.
`cp -a` of 300 small files took 2.3 s and 2.8 s, and `cp -r` 1.7 s and 2.3 s, but single runs of either version took up to 2.9 s.

With a development build, `setfacl -R` changed 70,071 names in one transaction of 4.2 s. It refused 200,201 after 10 s, and changed them with `--steps` in 18 s.

## What went wrong

- We marked the new fields of `Stat` and `AttributeChange` as being of format 8. A joined transaction's socket encodes in format 1, so `pactfs run -- pactfs put` kept the mask and dropped the ACL. Those types are never stored, so they have no such marks now. `coding` had been dropped in the same way.
- A task's outputs were made with the usual mode and then given theirs, which would have opened them past a default ACL. A step may now write a file that it has made, whatever the mode, so they are made with their own.
- A leased folder answered `access(R_OK | X_OK)` from its two separate answers. With an ACL it now asks.

## `user sync`

It revokes whoever is not in the group, since the registry does not record who added a user. It does not readmit by itself, or cron would undo a revocation that the directory has yet to hear of.
A directory need not list a group's members, so each registered user is looked up by name before being revoked.
