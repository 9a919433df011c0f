# An import that had replaced files said that nothing was changed

**Showed.** An import into an existing folder replaced a file, met a quota, printed "Nothing was changed" and exited 1.

**Cause.** One batch's error was given as the command's.

**Fix.** The import counts the transactions that it has begun and does not know to have failed. If there is any, it exits 3 and says that files may have been replaced. `export` changes nothing in pactfs, and still exits 1.

**First try.** Batches that were under way when another failed were dropped, and so counted. An import that was wholly refused then exited 3 every time. They are now awaited.

**Cost.** An `import`, `export` or `cp --at -r` that fails ends only when the batches under way have, which are 15 at most but may be large files.

**Test.** `an_import_that_fails_exits_1_only_if_it_has_changed_nothing`, and `an_import_whose_every_batch_is_refused_exits_1`. Two older tests required exit 1 of imports that had changed the folder, and now require 3.

**Found by.** An independent test of the operator's tools, on 0.5.0.
