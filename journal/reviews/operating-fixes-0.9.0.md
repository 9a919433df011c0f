# An independent test of undone commits, the upgrade and the gateway's mends in 0.9.0

It ran real clusters on one machine. "The older program" is the one from before this release's fixes, which writes format 8.

## Clients whose commits were undone

The rule is in [undone-commits.md](../undone-commits.md).

| tried | result |
|---|---|
| 88 faults: the coordinator killed, paused, emptied, robbed of its store or log, or replaced; cold starts; all nodes but the worker killed at once; new secrets | No client was refused, in 21,198 commits of long-lived clients, 31 of idle ones, 1,162 files on a mount, 191 jobs and 16 scripts. 1,182 PUTs succeeded. Others failed only while the gateway was down, or new secrets had ended their key. |
| A client that outlasts going back to the older program, and `finalize` | It goes on. |
| Old disks put back during a restore, newer ones during a rollback, a second backup in place of the first, and a restore of a restored cluster | Exactly those whose commits were gone were refused. A commit that waited meanwhile may end as `unknown`, as with the older program. |
| A mount whose commit was undone, and one that had only read and locked since | The first reads on, and its writes fail with `EIO`. The second goes on. |
| `accept-rollback` after files were coded, decoded, drained, cloned, removed and rewritten | It named the four paths that could not be read, and no other. A restore whose snapshot kept all blocks named none. |

No disk lost unflushed writes in these runs.

**Found, and [open](../bugs/restore-stops-a-client-that-changed-nothing.md).** A client that has only run `mkdir -p` on an existing folder since the backup is stopped too, though it changed nothing. The older program let it go on.
The client notes a commit if an operation could write, and not if it did. Nothing is lost.

**The simulator's `build_on`** still asserts the rule. A debugger counted its branches in the 40 scripted drills and the 24 of seeds 0 to 249. All 27 accepted rollbacks refused the client,
the other 37 drills let it commit, and none took the excuse for a client that reaches nobody. That excuse is wider than its reason, since it does not check that the reign is an earlier one.
The scripted drills caught each of five planted faults, in 13 to 32 of their 40 seeds: never refusing, comparing only positions, refusing after any change of view, and answering busy or deposed for ever.

## The upgrade

`verify/upgrade-with-a-stop` passed. Two more runs went up, back and up again with ACLs, S3 keys, links, unfinished multipart uploads, patches and both kinds of backup. Each program used what the other had begun.
One run ended by finalizing and the other by going back, and each then restored metadata that the other program had saved. 171 checks passed. The other 14 used keys or links that the restore had ended, as it should.

## The gateway

The seven scripts of the earlier test no longer show their bugs. Overwrites of 72 links through folders of nine kinds opened nothing to anybody, though 48 shut out somebody who could read before.
16 odd paths below a link, 6 presigned checksums and a partly refused deletion gave no wrong bytes.

**Found, and [mended](../bugs/s3-upload-over-a-link-in-a-sticky-folder-is-refused-after-all-its-parts.md).** Of 30 multipart uploads over a colleague's files and links, four were refused only at their completion. All were over links in a sticky folder. The older program wrote through such a link.
