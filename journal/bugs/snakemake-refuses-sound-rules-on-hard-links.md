# Snakemake refused sound rules on hard links

**Showed.** Of 47 rules, 18 that 0.6.0 stores as a disk does were refused, such as `chmod -R u+w d; rm -rf d`, `git gc` and `echo new > a`. No release had this.

**Cause.** A fix failed every job whose effect on other hard links it could not prove.

**Fix.** That fix is [undone](../snakemake.md#hard-links), and its bugs are open again.

**Test.** `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** An independent test of that fix.
