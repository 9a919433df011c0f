# Files that were imported up to 0.7.0 can be too open (open)

**Showed.** `import` and `put` gave an ACL's mask to the file's group. That is mended, but nothing finds the files that they stored.

**Cause.** The ACL was not kept, so such a file looks like any other.

**Fix.** None. Importing the tree again mends them.

**Test.** None. It takes a store that 0.7.0 wrote.

**Found by.** Comparing the manual's limits with its promises.
