# Moving trees in, out and back

## The problem

`put -r` is one transaction, so it holds about 60,000 files. It loses owners and hard links, and starts again after a kill. There was no way to copy out of a snapshot but by `get` and `put`.

## One comparison for all three commands

`import`, `export` and `cp --at -r` are one walk that compares a source with a destination, as rsync does. We built only this design; the others were ruled out by reasoning.

| question | chosen | not chosen |
|---|---|---|
| How does a run resume? | It compares sizes and times. A file's bytes and time commit together, so a file that looks right is whole. | A journal of progress would be one more thing to keep in step, and would not serve a second pass over a live tree. |
| How does a new tree appear whole? | It is built in a private folder beside its name, and renamed. | A folder under `/.pactfs` would be hidden, but users cannot make one there, nor see what is using their quota. |
| What if two runs overlap? | Each first renames the draft, so the earlier run's paths are gone. | Without that, one run could remove as stray what the other had copied, and the other would publish a tree with holes. |
| How does `cp --at` copy? | One operation clones one file from a named snapshot, and the walk does the rest. | Cloning a whole tree in one operation would have `cp -r`'s limit, and lose hard links and owners. |

An administrator may be updating a tree whose owner is swapping its folders for links. So each batch first requires that its folder is still the inode that was listed, and local files are reached only through descriptors, with no link followed.

## A wrong guess: snapshots did not keep times

We assumed that a snapshot knew its files' times. It did not. Times and counts of links are merged at commit and kept no history, so a snapshot showed the newest, and for a removed file the time at which it was made.
We found this by reading, before any test. It would have had two effects.

- A tree brought back with `cp --at` would have lost its times and its hard links.
- An export of a file that had been rewritten at the same size would have paired the old bytes with the new time. **Every later export would then have skipped that file.**

Versioning that row would cost every write a version to prune, for the hottest rows there are. Instead it is copied on write: the first change after a named snapshot leaves the old row beside the inode's tombstone, and the same sweep forgets both.
A cluster with no named snapshot pays nothing, and jobs' pins do not count.

A transaction's snapshot still keeps no times, and nor does a named one for a change in the moment while it is being made. There a stat now says that its time is of newer bytes, and the copy is stamped a second earlier, so that the next run copies it again.

`cp --at` checks today's permissions, which a replay after a failover could find changed. So it runs only in the request that commits, and is refused inside another transaction.

## Measured

One run of `b12cd70` without whole-program optimisation, on a machine whose 32 cores had a load of 50 to 60 from other work, so these are lower bounds. The tree had 200,721 files of 562 MiB in 9,195 folders, with heavy-tailed sizes of
both. The local trees were in memory, and the cluster had 8 datanodes on one disk.

| | seconds | files a second (goal 5,000) | the command's memory, MiB |
|---|---|---|---|
| `import` | 14.5 | 13,800 | 205 |
| `import` again, with nothing to do | 1.1 | | 40 |
| `export` | 7.3 | 27,000 | 110 |
| `cp --at -r` | 5.7 | 35,000 | 39 |

We then killed an import after 2 s, and killed the coordinator during the run that resumed it. That run kept 28,626 entries and copied the rest. Two exports were killed and resumed too. Every copy equalled the source in bytes, modes and times.

## Left as it is

Extended attributes and holes are not carried in or out. `export` logs every request of its transaction for replay, so its memory grows with the number of files. A draft that began from another source is
resumed all the same, and keeps any file of equal name, size and time.
