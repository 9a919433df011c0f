# A file that was put in place by `link` lost that name to eight others

**Showed.** An open file was linked and its first name removed. Eight more links were made, looked at and removed, and `close` failed with `ESTALE`.

**Cause.** The mount kept only the name by which the file had been opened.

**Fix.** When that goes, it keeps the others that it knows, up to eight.

**Test.** `nodes::tests::an_open_file_that_is_put_in_place_by_a_link_keeps_that_name`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester took a writer's first name away by removal on either mount, by replacement and twice over, then made and removed ten more links, and the writes arrived. `close` still failed with `ESTALE` if the ten links came before the first name went, or if another mount had moved the new link's folder (moved-link-is-forgotten).

**Found by.** An independent tester of the mount's fixes.
