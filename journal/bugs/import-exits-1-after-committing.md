# `import` exited 1 after it had published its tree

**Showed.** With stdout on a full disk, `import` exited 1, which says that nothing changed.

**Cause.** It printed its tally as a command that only reads does.

**Fix.** It uses `announce`, as other commands that change things do.

**Cost.** None.

**Test.** The end of `an_import_links_no_name_to_a_copy_of_other_bytes`.

**Found by.** An independent test of the clients.
