# An import gave a file the bytes of another

**Showed.** During an import, a file with two names was removed, and a new one with two names got its inode number. The new names became links to the old file's copy.

**Cause.** Names were taken for one file's by device and inode number alone.

**Fix.** Their size and times must agree too, or the import stops and names the file.

**Cost.** An import also stops if a file with several names changes between the listings of two of them.

**Test.** `an_import_links_no_name_to_a_copy_of_other_bytes`.

**Found by.** An independent test of the operator's tools.
