# Removing a tree: a summary of permissions in each folder

## The problem

Removing a tree changed one name and checked only the top folder. So bob could destroy alice's mode 700 folder by removing a shared
folder above it, or by moving it into a folder of his own first. POSIX asks for rights on every folder that is emptied. The design
also asks that a tree which the caller may wholly remove costs the same at any size.

## Options

Only the last was built. The rest is reasoned.

- **Walk the tree.** It is exact, but costs as much as the tree, and reads every listing, so any change inside makes the removal conflict.
- **Check in the background, while taking the tree apart.** By then the removal has been acknowledged, and cannot be refused.
- **Count each kind of folder below each folder.** It is exact, but every `mkdir` and `rmdir` then writes to all its ancestors.
- **A summary that only narrows, and a walk where it does not settle the matter** (chosen). A folder's summary names one owner, one
  group or everybody as sure to be allowed. A folder whose subfolders are like itself stores nothing, so a usual `mkdir` pays nothing.
  The answer is always the walk's, and summaries only let it skip subtrees.

Summaries are narrowed at commit, against the newest rows. Had the transaction written them, two tasks that made private folders side by
side would have conflicted, and a move would have missed a private folder made inside the moved one meanwhile. That needs each folder
to name its parent, which changed the store's format.

## What it costs

A tree of 256 folders with one owner, or one group, is removed within a budget of 5 lookups; a test asserts that. A summary never widens,
so a group's folder in which somebody once ran `mkdir` and then `chmod g+w` is listed at every removal, as are the folders above it. The walk runs off the
coordinator's network threads. A removal that must read more than a million folders is refused, like any transaction that large.

A test makes random trees as three users, and compares each removal with removing a name at a time. The audit after every batch of the random
tests checks that no folder's summary names somebody whom a subfolder's leaves out.

## Relatives

- Links planted in `/` were followed. The rule is now Linux's, for every name in a path.
- `put` and `get` dropped modes, so private files became readable by all.
- A request counted as brief by its number of operations, though one path through long links could have 60,000 names. Now a path has at most
  4,096 names, and a step runs on a budget of lookups. A step that uses it up is undone and run again on another thread.
- Anybody could lose conflicts on purpose, and so earn turns over a folder that he could only read. A turn now holds back other users
  only on rows that its holder may write. Queues are kept by the rows' owner, so he cannot fill another user's either.

## Why our checks missed these

The shallow check was a known gap, written down as a limit, and nobody tried it as an attack. The random test with several users judges a
transaction by running it again alone, which finds races but agrees with any rule, however lax. All other load came from the
administrator, and none of it was hostile about cost while staying within the limits on counts.
