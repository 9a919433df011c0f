# Methods inherited from fsspec acted on the wrong files, or left some out

**Showed.** `rm("a[1]")` removed `a1`, though `a[1]` existed. A recursive `copy` passed over a missing name, and copied a link to a file as a link,
which then led nowhere. `put` made an empty folder of a link to one. A failed `get` had already emptied the local file. `put_file(mode="create")`
replaced a file that appeared meanwhile. `cat_file(-2, -3)` returned bytes.

**Cause.** They are written for object stores, which have no links, and they prefer going on to failing.

**Fix.** A name that exists is not a pattern, a missing one is an error, and `copy` follows a link to a file. `put` refuses what it would leave out.
`get` writes a draft beside the file and renames it. `create` and `touch` decide at the commit.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_a_name_that_exists_is_no_pattern`, `test_a_missing_name_in_a_list_is_an_error`,
`test_a_put_leaves_out_no_linked_folder`, `test_a_get_that_fails_leaves_the_local_file`, `test_a_put_that_creates_replaces_nothing` and
`test_a_range_that_ends_before_it_starts_is_empty`. `touch` has none. The tests failed without the fix.

**Cost.** A recursive `put` lists the local tree twice. `get` needs to write in the local file's folder, and replaces the file rather than filling it.

**Attempt to break it.** An independent review tried `Path`s, lists, brackets in folders' names and final slashes, and found
[fsspec-copies-replace-each-other](fsspec-copies-replace-each-other.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
