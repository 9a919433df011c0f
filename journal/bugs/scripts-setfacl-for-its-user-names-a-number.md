# A script's `setfacl u:$USER` named a number

**Showed.** The entry was stored for the task account's number, which is nobody, and `getfacl` in the script showed the name.

**Cause.** Users in ACLs were translated by the worker's own accounts, which lack the task account.

**Fix.** The account's number stands for the submitter, both ways, on the mount and among `outputs`.

**Cost.** None.

**Test.** `a_script_tells_its_users_files_from_a_colleagues_and_can_name_its_user`, which failed before.

**Found by.** An independent test of rights.
