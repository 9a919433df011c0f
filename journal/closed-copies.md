# No copy is more open than its original

Independent tests of 0.8.0 found a dozen ways in which a private file reached other users. They had three causes.

## A mode's middle digit changes its meaning

It means the file's group, or with an ACL everybody whom that names. `plain_mode` made it safe for a copy with the same group and no ACL, and was used for copies that had neither.
`Permissions::mode_of_copy` now takes the group and the ACL that the copy has. If either differs, all get only what the original gives to everybody. A test tries every ACL over two rights and three names.

A mount in a user namespace shows no ACL and one group, and cannot know where a program will copy a file.

| option | result |
|---|---|
| Show true rights if the file has what its folder would give | Rejected on paper. `cp -p` to another folder still leaks, and each `stat` needs its folder. |
| Narrow every `chmod` | Rejected on paper. `chmod g+w` of a lab's file would do nothing. |
| Refuse a `chmod` that cannot be honoured | Rejected on paper. `cp -p`, `tar` and `shutil.copy` would fail in every shared folder. |
| Remember what the mount has read, and narrow only what looks like a copy | Rejected on paper. It guesses, and misses a copy through a local disk. |
| **Show the mode of a copy for the user's first group, and narrow a `chmod` that opens a private file** | Built. `cp -p`, `sed -i` and `rsync` all make their file private first. |

What is left there: `cp -p` onto an existing file that is open already keeps that file's group and ACL. And `chmod 640` of a private file of another group leaves it private, since that is just what `cp -p` sends.

Tasks copy through the worker's disk, where the account could not give a file any group. Making it a member of the worker's true groups would give it rights to the worker's files. So it is a member of stand-ins, which the mount shows and `outputs` turns back into names.

`put`, `get`, and `import` or `export` by somebody who cannot set the group, keep the mode under the copier's group, as `cp` and `rsync` do between disks. Narrowing those would close every file of mode 640 that comes from a laptop.

## Folders were stamped last

A folder that exists now first gets the intersection of its rights and its original's, entry by entry. Stamping it at once, as `rsync` does, would open it before its files were closed. Closing it wholly would shut its group out during each import that adds an entry.

An import that was held up could stamp a folder from an old listing. Claiming the draft at the start would fence it, but then an import with nothing to do would commit twice, change its parent's time, and show other users' `find` a closed folder for as long as it compares bytes.
Instead the stamp's transaction reads the copy's rights, and if it would widen them it looks at the original again. A later import that closes the folder then either conflicts with it, or came after a change that it sees.

## Names became numbers

A failed lookup is now an error, and a name that cannot be stored is refused, or replaced by one that gives nobody anything.

## The check

`copies_at_random.py` draws trees with groups and ACLs, and copies each in 14 ways. Linux says who may read the originals. It judges finished copies: the order of an update's steps has tests of its own, and no drawn ones.
