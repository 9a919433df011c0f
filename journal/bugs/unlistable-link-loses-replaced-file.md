# Replacing an output destroyed a file that was linked to from a folder that could not be listed

**Showed.** A task linked to a file of the old output from a folder of mode 311. Publication removed the only copy, and the job exited 0.

**Cause.** [The check of links](link-into-replaced-output-loses-file.md) lists the new output as the submitter, and passed over a folder that it might not list.

**Fix.** The job fails there, and the old output stays. Links from outside the new output are no part of the check: whoever replaces an output removes what they lead to.

**Test.** `nor_what_it_links_to_from_a_folder_that_its_owner_cannot_list` failed without the fix. The reproduction now exits 0.

**Cost.** An output with such a folder cannot replace another, even if it has no link.

**Attempt to break it.** None yet.

**Found by.** An independent reading of what earlier fixes had left.
