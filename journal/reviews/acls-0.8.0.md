# An independent test of ACLs

Does a user whom an ACL refuses reach anything of another's? Wherever the coordinator judged by that ACL, no. But in five places a file or folder was made more open than what it stood for. Those are mended.

## Found and mended

Each was seen on the program before the change, and has a test.

| what | the change |
|---|---|
| **An S3 copy in parts had mode 644, whatever its source had.** boto3 copies in parts from 8 MiB up, so only small private files stayed private. | A copied part notes its source's plain mode, and a new object gets what all its parts allow. For that a gateway may now give a mode to a file that it creates. It still cannot change one. |
| **A folder that a PUT had made went with its last key, though its owner had closed it**, by mode or by ACL. The next PUT made it again, open to all. | It goes only if a new one would have the same permissions. |
| **A job published its output with the default ACL of when it was submitted.** A group that had been taken out meanwhile, by `setfacl -R`, read the output. So it did after `job resume`. | The inherited ACLs are a note on the job's `work` folder. If the default ACL differs at publication, the output's folder gets the new one. That takes no further request. |
| `get` ignored the rights in a local default ACL. Below `d:g::-,d:o::-` it made files of mode 644, where `put` and `export` make 600. | It inherits by `Acls::of_copy`, as they do. |
| An imported `g:domain guests:---` kept nobody out, since `user sync` skips such a group. | `import` and `put` give `other` no more than that entry gives. |

The gateway's test of the audit log failed if the test that kills nodes had run before it, since a gap has no user. It now passes over gaps.

## Tried, and refused

On real clusters on loopback. The refused user had first read each file, to fill the caches. It was then closed by an entry for that user, by one on a folder above, or by removing the entry that had let them in.

| way in | tried |
|---|---|
| commands | `cat`, `put`, `cp`, `cp -r`, `ln`, `get -r`, `export`, `du`, `getfacl`, `setfacl`, `snapshot diff`, and `rm -r` of a tree with one closed folder deep inside |
| mounts | One's own, at once after the change; `--all-users`, just after the owner's call; a transaction's; short reads of a patched file |
| copies by the owner | `cp`, `cp -p`, `cp -a` and `sed -i`; among deferred creates, with `setfacl` and `umask` in between; in a user namespace; S3's copy, and overwriting by `put`, PUT and parts; a restored backup |
| snapshots | `--at`, `.snapshots` and a pinned link, also after the file or its tree was removed, or moved into a closed folder |
| workers | `data` and `pactfs cat` in a task, after the owner's job had read the same files on that worker; a batch script's mount |
| the gateway | GET, listing, copy, copied parts, and the refused user's own links |

## Read

- **A step may write a file that it made.** The user must own it too, and its bytes are their own or were checked as the copy's source. A blind append that merges onto a rival's file is checked against that file.
- **Clones skip others' drafts.** A draft has mode 700, so its mask is empty and only its owner could have read it. Its owner's and an administrator's copies include it.
- **Rows.** An inode without an ACL is encoded as before, and none can have one before format 8. Tombstones are written in three places and read in two, all through `HoldsInodes`.
- **Members' answers and file maps** go through the same `open_file` as the coordinator's.

## Left as it is

- Files inside a job's output keep the older default ACL. Only its top folder bars the way, which is not enough if that is open to everybody and a file is not.
- `setfacl` accepts an entry for a group that nobody can be in. It has no effect.
- A file that is open on a mount goes on following appends after it is closed to its reader, as on a disk.
- A bucket whose name has one letter cannot be a copy's source, since `s3s` refuses the header.

## Proved revocations, and users' memory

These were only read. No way was found to revive a key, or to revoke one with datanodes' files alone.

- In a restore, a list no longer loses its say when other datanodes prove its sender revoked. So the thief of a namenode's old file needs no *present* file of a datanode: one that was revoked after the backup will do, if it calls first. That locks users out, and gives no data.
- Nobody is made to give memory back, so each share that fills takes half of what is left. With the least budget, about 14 full shares leave no room for a new connection, and a user has two at each port. One user cannot do that, but a few together can.

## Not looked at

Faults during a change of ACL, Python, a real LDAP or Active Directory, and a modified client.
