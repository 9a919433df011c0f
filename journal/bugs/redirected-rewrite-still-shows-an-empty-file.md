# A rewrite still showed an empty file beside a reader or a child

**Showed.** Others read nothing during `{ x=$(date); echo; } > f`.

**Cause.** The truncation waited only at the opener's own `close`, and only if nobody else had the file open.

**Fix.** It waits at any `close`, while the opener has a descriptor and the file has no other writer.

**Cost.** None.

**Test.** `mount::whole_changes::neither_a_shell_nor_cp_shows_a_file_empty_while_it_rewrites_it`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
