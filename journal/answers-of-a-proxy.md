# Whose answer is it?

## The problem

A proxy before S3 answered "200, back soon" for two seconds. The library read that page as an empty listing, `prune` took the target for a new one, and deleted every point. A proxy's 404 was called damage.
The library also never reads `IsTruncated`, and gave all pages of a listing one timeout.

## The options

| option | verdict |
|---|---|
| Read the label before and after each request, as for a folder | It triples the requests, and misses one bad server among several behind a balancer |
| Require one of S3's headers | Servers differ in which they send, and a proxy may drop them |
| **Require S3's own body** for a listing, a 404, a write and a deletion | Chosen. It is one HTTP layer under the library, and costs no request |

The bytes of an object have no such shape. They have our checksum, so a proxy's page shows as damage. Damage is therefore read a second time between two readings of the label, which costs nothing while all is sound.
`prune` also stops if it has seen runs and then no catalog, whatever the reason.

A backup listed all its run's packs before each round that workers were to send, only to know what to delete if their job failed. At 3 PB that is 12,000 listings of up to 200,000 pages.
It now works that out from its tables after such a failure, which happens once in a run at most.

## ACLs and groups in an import

A file with an ACL shows the ACL's mask as its group bits. Refusing such files would stop the import of any shared project tree, and copying the group's own entry would still open a file to a user whom a named entry keeps out.
So the copy gets the widest mode that lets nobody new in. My first version asked for the attribute's size with an empty buffer, for which the library answers 0, and so it narrowed nothing.

Giving everything below a set-group-id folder that folder's group, as `put` does, would open an administrator's imported files of mode 640 to another group. So a group that makes a difference to anybody's rights is kept.
