# An open file whose name another mount had removed was followed only once a second

**Showed.** The mount knew another link of the file, but `sendfile` saw 13 of 14 appends only after about a second.

**Cause.** The fix for [a linked writer's moved folder](linked-writer-loses-moved-folder.md) kept a missing name, and kept it first. Sizes are watched at the first name.

**Fix.** A missing name goes last. The mount can still take a second to notice that it is missing.

**Test.** `nodes::tests::an_open_file_is_sought_last_where_it_was_missing`.

**Cost.** None.

**Attempt to break it.** An independent tester read the change and ran the reproduction once, in which `sendfile` saw every append within 0.03 s. It found nothing.

**Found by.** An independent tester of the mount's fixes.
