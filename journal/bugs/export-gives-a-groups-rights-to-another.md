# An ordinary user's `export` gave one group's rights to another

**Showed.** The copy of a file of mode 640 had that mode and the exporter's primary group, which may be that of all users. `rsync -a` keeps the group.

**Cause.** Only root with the administrator's key kept groups.

**Fix.** Anybody keeps a group that they are in on the machine, if it makes a difference to anybody's rights.

**Cost.** One lookup for each group.

**Test.** `an_ordinary_users_export_keeps_a_group_that_they_are_in_on_this_machine`, which failed before.

**Found by.** Reading, for other copies that lose their group.
