# A link whose target ended in a slash led to a file

**Showed.** After `ln -s f/ /link`, `cat /link` gave the file `/f`. Linux refuses that, and any write through such a link.

**Cause.** A target was split into its names, and a final `/` or `/.` was lost, as it once was [from paths](trailing-slash-replaces-file.md).

**Fix.** If such a link is followed at the end of a path, the path must name a folder, and no file is made there.

**Test.** `a_link_whose_target_ends_in_a_slash_leads_only_to_a_folder` was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** An independent review read and wrote through such links to a file, a folder and nothing, by commands, on a mount and from Python, and all agreed.
By reading, the job system's own resolvers look at the same names, since the fix only adds refusals.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
