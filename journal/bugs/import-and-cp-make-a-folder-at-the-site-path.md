# `import`, `cp` and `mv` make a folder at the site path (open)

**Showed.** It takes an ordinary slip. The older program has it too, and promises nothing. `import DIR /pactfs`, `cp -r DIR /pactfs` and `mv DIR /pactfs` make a folder named like the mount's own path. From then on `put FILE /pactfs/lab/x` is not refused either, and stores the file outside the closed /lab, open to all.

**Cause.** Only `make_at` in crates/meta/namespace/src/transaction/names.rs calls `check_is_not_site_path`, and neither a rename nor a clone does.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/import-and-cp-make-a-folder-at-the-site-path), which is expected to fail.

**Found by.** An independent test of the fixes to rights.
