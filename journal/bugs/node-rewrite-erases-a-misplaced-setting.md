# `node rewrite` erased a misplaced setting, and passed one copy

**Showed.** A timeout that was typed under `[layout]` or `[authority]` in `cluster.toml` vanished with no word. `copies = 1` was accepted, and every `put` then failed.

**Cause.** Those two tables ignored unknown keys, and the layout was checked only when it was made.

**Fix.** Both are refused when the file is read.

**Cost.** None.

**Test.** `a_misplaced_setting_or_an_impossible_layout_is_refused_and_not_erased`.

**Found by.** An independent test of the operator's tools.
