# A file of very many names was taken for dead, though a kept tree had just brought one back

**Showed.** In an independent review's test of the step with which a mount removes an open file. Hundreds of its names were among what a task had removed, and a
folder with one of them was moved out between that step and its commit. The file lived on, but a mount would have kept later writes to it private.

**Cause.** A commit that gives up counting relies on the step's count, unless the file has been linked since. Bringing a folder back touches no file in it.

**Fix.** The folder of what is kept records when a tree last came back. The step's count is not relied on if one has since, or does in the same transaction.

**Test.** `a_name_that_comes_back_with_its_tree_is_a_link_however_many_are_still_kept` failed without the fix. It was not tried through a mount.

**Cost.** Bringing a folder back writes one more row. If any does so at that moment, such a file is taken to have another link.

**Attempt to break it.** An independent one tried five other ways back, and broke it. A file that is itself moved out of what is kept gains a link, but a rename did not touch its row, so the
commit still relied on the step's count. Such a rename now writes the row. `so_is_one_that_comes_back_by_any_other_way` failed before that. Its other ways are a hard link,
the job's whole folder, a symbolic link, and a later change in the same batch.

**Found by.** An independent review; see [late-fixes](../reviews/late-fixes.md).
