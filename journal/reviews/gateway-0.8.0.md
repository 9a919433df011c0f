# An independent review of the gateway

Does somebody who should be refused reach anything of another user's, through an S3 key or a link? With a key, a link or a presigned URL, nothing that we tried did.
With a stolen gateway's file it did, and that is mended.

## Found and mended

| what | how it was shown | the change |
|---|---|---|
| **A gateway's file alone gave the rights of every S3 key in use at that gateway.** The coordinator checked the token when a session was opened, and afterwards only the gateway's key. Sessions are numbered in order. | `a_gateways_key_cannot_use_the_session_of_a_token_that_it_does_not_show` removed a private folder with no token. | `Execute` and `Allocate` carry the token, and it must be the session's. |
| A PUT that had begun before `node rewrite --new-secrets` committed afterwards, since its session outlasted the secrets. | `test_new_secrets` got status 200. | The same check, since it verifies the token's proof. |
| After a refusal that left a body unread, the gateway hung up without saying so. The client's next request then failed, unless it retried. | Two racing conditional writers with retries off lost a GET in both of two runs. | Such a reply says `Connection: close`. |

The token is checked where the session is looked up. In the allowlist it would come too early: a thief could name a session that is opened just after the check.
The check does not ask whether the token has expired or been revoked. Those end the session, and a repeated commit must still learn its outcome.

## Tried, and sound

All of this ran on real clusters on loopback, with boto3 and with plain HTTP.

| what | result |
|---|---|
| Private files and closed folders in a bucket that others may list: reads, conditions, copies, copied parts, writes and deletions | All refused. A listing does not give a private file's MD5. |
| Another user's upload, by its id, by `..` and by a symbolic link; `/.pactfs` in several spellings; links that lead out of a bucket | All refused. |
| A live and a pinned link, whose maker leaves a group or is revoked, or whose files are closed, moved or removed | Refused at once, and a download breaks off. |
| Presigned URLs of both versions, with another key, prefix or method, or an added copy source | All refused. |
| Bodies that are cut short or have the wrong hash | Nothing changes. |
| Two conditional writers and a mount that appends, on one file | 913 PUTs and 358 appends, none lost or doubled. Each of 60 races to create a file had one winner. |
| A gateway killed at a random moment of a PUT, 80 times | The object was the old one or the new one, with the right ETag, and the new one if the PUT was acknowledged. |
| A restore, a rollback and `node rekey` | Old keys and links are refused. `test_recoveries.py` now holds the first two. |
| Before finalizing, on folders of 0.7.0 | Keys and links are refused, and no snapshot or folder is left. |
| The coordinator removes idle uploads as a superuser. Can a user move there what they may not remove? | No. The rule for jobs' folders covers all of `/.pactfs`. |

The unsafe code in `md5.rs` was only read, and is sound.

## Found and left

- A thief of a gateway's file can still end that gateway's sessions and transactions, since `Renew`, `Abort` and `CloseSession` carry no token. That loses nothing committed. The guide now says so.
- After new secrets, old keys and links are still listed, and a link's listed URL is a new one that works. The guide now says so.
- A DeleteObjects with the wrong `x-amz-content-sha256` deletes nothing, but gets `InternalError`.
- A PUT that states no length stores an empty object, as HTTP defines. S3 refuses it.
- A GET by an S3 key that is under way goes on after a `chmod`, as any open transaction does.
- After `cluster up --gateway`, 0.7.0's `cluster up` cannot read `cluster.toml`, even if the upgrade is not finalized. So add gateways after finalizing.

## Not reached

Signed chunks, TLS, memory under many streams, and tokens in the simulator.
