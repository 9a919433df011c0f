# A user's link led an administrator to read another's closed file

**Showed.** A user linked `report` in his folder to another's private file, and an administrator's read of that name gave her bytes. Whoever
then mails the report to him, or restores it with `get` and `put`, has given them away. `cp` already refused.

**Cause.** [The check on changes and copies](admin-writes-follow-users-link.md) left reads out, as Linux does for root.

**Fix.** It now covers reading a file's bytes, a note and a folder's names. A user's link still leads an administrator to what that user
owns, and to what everybody may read, which is most data that people link to. Linux's `protected_symlinks` guards only sticky folders, and
pactfs had that already. It leaves the rest to each program's `O_NOFOLLOW`, which our commands have no flag for. Three things stay as they
were. `stat` follows any link, since it shows no contents. `du`, `ls -R` and `get -r` follow none below their top. On a mount the kernel
follows links itself and asks only for real paths, so we cannot tell; to refuse `readlink` there would stop every backup by `tar` or
`rsync`, which follow no links anyway.

**Test.** `a_users_link_cannot_lead_an_administrator_to_read_what_is_closed_to_him` was seen to fail without the fix.
Two older tests read a closed file through such a link. They now demand a refusal, and read it by its real path.

**Cost.** The coordinator does not know the groups of a link's owner. So an administrator, and an administrator's job, must use the real
path of what only a group may read. The refusal says so.

**Attempt to break it.** An independent review ran `cat`, `ls`, `du`, `get -r /`, jobs with reduces and `data`, and `tar` on a mount, over
links to a file that only a group may read. The user's own jobs, the backup and the mount worked. The administrator's job over such a link
failed, with the refusal that is described here. But [`ls -l` of the link was refused](admin-cannot-list-users-link.md). By reading, the
link of an administrator with another name counts as any user's.

**Found by.** Not recorded. It was met while other bugs were being fixed.
