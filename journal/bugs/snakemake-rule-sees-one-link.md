# In a Snakemake rule, every file seems to have one link

**Showed.** `stat -c %h` of a file with two names prints 1, against I3. So `find -links`, `du` and `tar` take its names for separate files.

**Cause.** Since 0.5.0, `own_data` shows one link, because the overlay does not mark its copy of a file that has more. The executor needs that mark to tell a rename from a copy.

**Fix.** None has been tried. [The executor's design](../snakemake.md) has a way to true counts.

**Test.** `test_a_rule_sees_how_many_links_a_file_has`.

**Found by.** A comparison of the manual with that of 0.4.0.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
