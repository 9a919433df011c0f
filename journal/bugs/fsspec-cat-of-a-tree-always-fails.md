# fsspec's `cat` of a tree always failed

**Showed.** It raised `IsADirectory`.

**Cause.** `expand_path` gave it the folders too.

**Fix.** It asks for the files alone.

**Cost.** None.

**Test.** `test_cat_of_a_tree_gives_its_files`.

**Found by.** An independent test of the clients.
