# fsspec's mapper took a missing key for a pattern

**Showed.** With only `a1` there, `mapper.get("a[1]")` returned something. `delitems` passed its keys to `rm`, which expands patterns.

**Cause.** `FSMap` calls `cat` and `rm`.

**Fix.** For our filesystem it calls `cat_file` and `rm_file`.

**Test.** `test_a_mappers_key_is_never_a_pattern`, in `integrations/python/tests/test_quiet_failures.py`, failed without the fix.

**Cost.** Two more methods of `FSMap` are wrapped.

**Attempt to break it.** An independent review tried folders, names below a file, and `getitems`. With `on_error="omit"` that raised `KeyError` for a missing key like
`a[1]`. It now reads key by key too, and `test_a_mapper_can_omit_…` failed without that.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
