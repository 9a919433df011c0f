# Files that Spark appended lacked their table's group and copies

**Showed.** They got those of the table's parent folder.

**Cause.** They are staged there, and the commit only renames them.

**Fix.** The staging folder is made within the table and then moved out, so that it passes on what the table would. It cannot stay there, since a rival's overwrite would remove it.

**Cost.** One rename. Files follow their table's folder, even if a partition's own has another group.

**Test.** `test_appended_files_get_their_tables_group_and_copies`.

**Found by.** An independent test of the clients.
