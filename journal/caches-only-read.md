# fsspec's caches only read

## The problem

`simplecache` and `filecache` write to one local file that all their users share, and upload it whatever has happened. To make that safe we had replaced all their writing: with drafts, with an overlay for reads within
their transaction, and with rules for each wrapper that might lie between. That took about 900 lines, and had eleven open bugs, eight of them losses or wrong answers.
A cache gains a writer nothing here, since a pactfs file can seek and appears whole.

## The options

| option | verdict |
|---|---|
| Refuse only the caches' transactions | A wrapper's transaction makes no call on us, and plain writes still share the local file |
| Give the cache a read-only twin of the filesystem | Nothing can slip past it. But the twin must follow the original's open transaction, any subclass must be copied, and `cache.fs` is no longer the way to write |
| **Make the cache an instance of a subclass that refuses** | Chosen. It names fsspec's methods that change anything, and a check on the stack catches an upload that gets past |

A cache that is given a ready `DirFileSystem` makes no call on us, which was the cause of three of the bugs. But that `DirFileSystem` called us when it was made. So it gets a subclass too, whose `protocol` looks for the cache that asks.

## What is left

A cache over a wrapper class of the program's own is seen only when it reads or uploads. Its `rm` goes straight to that wrapper. We used to search fsspec's list of instances for such caches at every change, which found only some.
