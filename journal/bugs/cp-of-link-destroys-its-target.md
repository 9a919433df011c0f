# `cp` of a link onto its own target destroyed that file

**Showed.** `cp /ref/latest /ref/v2` replaced the file with a link to itself, and exited 0.

**Cause.** `clone_to` replaced any file, without asking where the link led.

**Fix.** It follows the link first, and refuses if that ends at the file to be replaced, or if the user may not follow it. The namespace's
model got the same rule. `mv` stays as rename(2).

**Test.** `a_link_is_not_copied_over_the_file_that_it_leads_to` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and copied a file onto itself and onto its link, a link onto the next
in its chain, and a tree into itself through a link. No file was lost, though the chain became a loop.

**Found by.** The independent reviews of `e9bd3a6`.
