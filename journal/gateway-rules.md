# Four rules for the gateway

An independent test of 0.8.0 found 20 faults in the gateway, and stock clients lost data through nine of them. They came from four causes.
We wrote the checks first: every operation of botocore's model, and random calls beside a dictionary. Of the 50 new cases, 48 failed on 0.8.0.

## Requests

`s3s` routes what it does not know to the plain PUT, GET or DELETE.

| option | verdict |
|---|---|
| Add the new calls to the list of what is forbidden | It would be wrong again with the next SDK. |
| Refuse whatever S3's model does not list | Real clients send more: `x-amz-te` from Java, `x-amz-api-version` from C++, a random parameter from igv.js. |
| **List what each operation understands, and what means nothing anywhere** | Chosen. A read may have any other parameter that has a value, since S3 names operations by those that have none. |

Conditions are in the list too. A DELETE with `If-None-Match`, and a PUT with `Content-Range`, had been done as if they had neither.

## Keys

The gateway could look for links before it writes. But a PUT's body may take minutes, and its commit must read nothing that the gateway has seen, or it could not be run again after a conflict.
So the namespace has three operations that decide at the commit: `ImplyFolders`, `Detach` and `Imitate`. A second, deeper `Confine` keeps a write from following a link to a folder, which needed no new code there.

We thought of allowing a new key through such a link. But it would be listed under the folder's own name, which is another key.
We also thought of letting a gateway set modes and ACLs, in place of `Imitate`. Then a stolen S3 key could open its user's files to others for good.

What is left: a symbolic link shows what it leads to. So a write to its target shows under both keys. Nothing records which links lead to a file.

## Dates

| `LastModified` is | it misses |
|---|---|
| the mtime | any older file that takes the key |
| the later of mtime and ctime | the same, if the mtime lies in the future |
| the ctime | an older folder or a link that takes the path |
| the latest ctime of the file and of its folders | nothing, but each new file would date all of its neighbours anew |
| **the latest of the ctimes of the file and of the links on its way, and of the moves of its folders** | a new file or a move in a transaction that began long before its commit |

A folder's move is a row of its own. In the inode's row, jobs and leases would have taken it for a change of permissions. Its activity's row is replaced by each change of its names.

## Headers

They must outlive a copy and a backup, which keep size and time, and not an edit that keeps both.

| option | verdict |
|---|---|
| The gateway believes them only if no later transaction has written the file | A copy of the edited file would revive them, and a restore takes several transactions. |
| Each edit removes them | It would have to read the row, and two appenders would conflict. |
| **The commit removes them, if they name the bytes that it changes** | Chosen. It reads the newest row, so nothing conflicts. Headers that were set ahead of their bytes do not name the old ones, and stay. |

## What an independent test then found

It ran nine stock clients, and read the changes. Four of its eleven finds were ours, and one of its leads. Each of these now has a test, which failed before.

| find | cause | mend |
|---|---|---|
| New metadata on a link into a closed folder opened the file to all. | The new file took the old one's mode, and the folders on the way had been its only guard. | They narrow its mode. |
| boto3's presigned PUT with a content type was refused. | It repeats that header in the query. | A repeated one passes. |
| An upload over a hard link, or of over 8 GiB, was refused only at its completion. | Replacing a name takes the right to write its folder. | The first is refused at its start. The second needs no such right now. |
| Such an overwrite dropped the file's extended attributes. | We had left them out. | They are kept. |
| A presigned PUT from JavaScript with SHA256 got `BadDigest`. | We excused only the CRC of no bytes. | Any checksum of no bytes is excused. |
| rclone passed over a link's file whose name has a colon, and over a link into a closed folder. | It asks for `./NAME`; and the HEAD followed the link. | Both HEADs succeed. |
| One refused key of a deletion left the others' folders. | All were pruned in one step. | Each is a step. |

The other four are listed as open.

## Ceph's s3-tests

We ran `test_s3.py` at `5b39871` on the gateway before and after these changes: 223 passed, and then 220. No other outcome changed, and [the benchmarks](../docs/benchmarks.md#cephs-s3-tests) give a reason for each failure.
The three that now fail expect 204 for a conditional deletion of a key that is gone. [Amazon's guide](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-deletes.html) has the loser of that race fail, as ours now does, though with 404 where we promise 412.
