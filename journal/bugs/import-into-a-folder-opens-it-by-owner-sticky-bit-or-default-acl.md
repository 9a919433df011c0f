# An `import` into a folder opens it by its owner, sticky bit or default ACL (open)

**Showed.** It takes an ordinary slip: naming the folder to copy into. The older program has it too. `import` into a folder that has names of its own exits 0, and opens it in three ways that its guard does not see. An administrator's gives a private home to the local folder's owner, and shuts out its own. A scratch folder loses its sticky bit. A folder loses a default ACL that kept Bob out. `export` does the first and the last too.

**Cause.** `stamp_for_top` in crates/access/transfer/src/mirror.rs goes by `Permissions::exceeds`, which looks at none of those three.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/import-into-a-folder-opens-it-by-owner-sticky-bit-or-default-acl), which is expected to fail.

**Found by.** An independent test of the fixes to rights.
