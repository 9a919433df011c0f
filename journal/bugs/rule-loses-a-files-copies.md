# A file that a Snakemake rule edits with `sed -i` loses its copies (open)

**Showed.** It had four, and then its folder's three. Its coding goes in the same way. 0.7.0 kept both.

**Cause.** A rule works on a mount, where the new file takes its folder's settings and is renamed over the old.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/rule-loses-a-files-copies), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
