# Writing through fsspec's caches

## The problem

`simplecache` and `filecache` write to a local file of their own class, `LocalTempFile`, and call pactfs only to upload it. Two releases judged that upload from
the call stack, case by case. By then the exception that spoilt the file may have gone, a second `close` never arrives, and a read does not say that it came through
the cache. Five bugs were open, four uses that had worked were broken, and an independent test then found two more losses.

## The options

| | |
|---|---|
| More cases in `put` | It cannot see the calls that fsspec never makes. |
| Refuse `simplecache`'s transaction, or all writes | Sound programs use both. |
| Make the cache's transaction a real one | Every read would be right. But reads would begin to conflict, and it could not be used in a task or within another transaction, since there are no savepoints. Not built. |
| Patch fsspec's classes | [Withdrawn before](python-without-guesses.md), since it changes other filesystems' caches too. |
| **Give a cache over pactfs a subclass of ours** | Kept. |

## The rule

The cache reads, and pactfs writes. A cache was already met as it is made, to replace its mapper. Now that one object's class is replaced instead.

- Its files are local drafts beneath the same `Raw` as every other file, so they end by the same code.
- Its transaction puts an overlay beneath the cache. That overrides the five calls on which all of `Backend`'s reading is built, and refuses changes.
- A draft stays at its name until it is uploaded or superseded. Then it leaves a symbolic link, so that its name serves until the process ends.

The stack is still looked at to meet a cache, to guard its downloads, and to refuse the upload of one that was met too late.

## What it costs

- A file that is open through a cache cannot be pickled, and one that is dropped unsaved is reported as `FileLost`, like any other.
- A file that was written in a real transaction or through a checked cache keeps one local copy until the process ends. A process that is killed, or that leaves by `os._exit` as a pool's workers do, leaves its folder of drafts.
- In `simplecache`'s transaction each call resolves its path's links, at one `stat` for each name in it.

## What lies beneath

The overlay and the upload go round the filesystem that the cache was given. Two independent tests found that this skipped the methods of subclasses and wrappers,
and lost data that 0.6.0 kept. Mending each case had already failed once, and undoing all would have brought the older losses back.

So only a cache that stands on exactly our own classes, with at most plain `DirFileSystem`s between, does so. Any other hands one file at a time to the `put` beneath it, as fsspec does.
It refuses mode `x`, several files at once, and writes in its own transaction, though 0.6.0 took those.
