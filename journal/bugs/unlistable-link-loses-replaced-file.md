# Replacing an output destroyed a file that was linked to from a folder that could not be listed

**Showed.** A task linked to a file of the old output from a folder of mode 311. Publication removed the only copy, and the job exited 0.

**Cause.** [The check of links](link-into-replaced-output-loses-file.md) lists the new output as the submitter, and passed over a folder that it might not list.

**Fix.** The check opens such a folder in a transaction that it never commits, and lists it there. Failing the job instead was tried first, and broke an older test, which rightly wants such an output published. Links from outside the new output are no part of the check: whoever replaces an output removes what they lead to.

**Test.** `nor_what_it_links_to_from_a_folder_that_its_owner_cannot_list` failed without the fix. The reproduction now exits 0.

**Cost.** A link in a folder that its owner cannot even enter counts as leading nowhere.

**Attempt to break it.** An independent tester had links in folders of mode 311, 644 and 000 refused by the first form of the fix. Nobody has tried the present one.

**Found by.** An independent reading of what earlier fixes had left.
