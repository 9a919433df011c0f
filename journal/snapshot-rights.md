# Named snapshots: the permissions of then, and of now

## The problem

A snapshot was read with the permissions that it held. Any user could make one, and go on reading a file after its owner had closed and
removed it. It also kept everybody's deleted data for ever. The rule that we want gives a user a file only if he could read it then and can
now, or could just before it was removed.

## Options

Only the last was built. The rest is reasoned.

- **Check the same path in the newest rows.** It says nothing of a file that was moved into a private folder, or removed.
- **Give removed files only to their owners.** It is safe, but a colleague cannot restore a shared file, nor read one that was only renamed.
- **Keep the versions from just before each removal.** Pruning would have to know of removals, and the blocks would be kept too.
- **Leave a record when a name is moved or removed** (chosen). It holds the folder that a file went to, or the closed folders that led to
  it when it went. Folders name their parents, so a reader climbs from there. Records are written only while a named snapshot exists,
  jobs' pins aside, and are dropped when no snapshot shows the file.

The closed folders are recorded as they were at the removal. Judging by their present modes would let `chmod 700 d; rm d/f; chmod 755 d` reopen `f`.

## Choices

- A job's pin names its submitter, and refuses everybody else. It needs no records, so a cluster with only jobs' pins writes none.
- A snapshot is of its transaction's position, so a file can be removed between that and its commit, leaving no record. Only the owner gets it.
- A transaction on a named snapshot is held to the newest permissions at each read, not to those at its start. The latter would need a second
  pin and versioned records. It makes no side reads, since only the coordinator is sure to have the newest rows.
- Expiry follows the coordinator's wall clock, so a clock set a week ahead deletes users' snapshots early. The deletion is tested, and the
  minute timer that calls it is not.

## Why our checks missed it

They asked whether a snapshot keeps what it saw, always as the administrator. None asked who else should see it.
