# Leases on folders

**The problem.** Each batch script had a mount of its own, which asked the coordinator about every name. One import of pandas took 3,581 requests, and so did the next on the same worker. On 500 machines none of
1,000 scripts had imported it after 275 s, and 1,000 tasks took 85 s through `data`. The coordinator's machine answers about 20,000 round trips a second.

[The rules](../docs/internals/folder-leases.md) say what was built. This page says why.
