# `cp -p` and `tar x` of a colleague's file failed for root, and for an administrator

**Showed.** Under `run --mount`, and on a worker that is root and has no task accounts, `cp -p`, `rsync -a` and `tar x` failed with an ordinary user's key if the machine knew the colleague's name.
`tar x` failed for any colleague if the archive came from another mount. In an administrator's task under an account, `cp -p` failed for such a colleague too. All of these had worked.

**Cause.** Mounts had begun to [show true owners](scripts-cleanup-of-own-files-removes-a-colleagues.md), so those programs tried to give their copies away. That was handled only for a stand-in number which the same mount had shown.

**Fix.** In a transaction or a script, root with an ordinary key and an administrator who is not root see every other owner as a stand-in. Any number in that range which the machine does not know counts as one.

**Cost.** Those two see numbers for colleagues' names, and `find -user NAME` finds no colleague's file, as before. The kernel still refuses such an administrator `setfacl` on another's file, which had worked. `pactfs setfacl` does it.

**Test.** `root_with_an_ordinary_key_can_copy_and_unpack_any_colleagues_file` and `an_administrators_task_can_copy_and_edit_a_users_file`, which failed before.

**Found by.** An independent test of the fixes to rights.
