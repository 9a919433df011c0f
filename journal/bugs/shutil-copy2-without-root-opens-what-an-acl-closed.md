# Without root, `shutil.copy2` opens what an ACL had closed (open)

**Showed.** It takes plain use, on a mount in a user namespace. The older program has it too. /lab is shared with `imaging` by a default ACL, and one file is taken out again. `shutil.copy2` and `cp --preserve=mode` of that file let `imaging` read the copy. On a disk, and on root's mount, they copy the ACL, and it stays closed.

**Cause.** These make their file with rights for the group at once, and `mode_to_set` in crates/access/mount/src/groups.rs guards only a private one.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/shutil-copy2-without-root-opens-what-an-acl-closed), which is expected to fail.

**Found by.** An independent test of the fixes to rights.
