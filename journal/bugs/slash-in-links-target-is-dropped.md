# A link whose target ended in a slash led to a file

**Showed.** After `ln -s f/ /link`, `cat /link` gave the file `/f`. Linux refuses that, and any write through such a link.

**Cause.** A target was split into its names, and a final `/` or `/.` was lost, as it once was [from paths](trailing-slash-replaces-file.md).

**Fix.** If such a link is followed at the end of a path, the path must name a folder, and no file is made there.

**Test.** `a_link_whose_target_ends_in_a_slash_leads_only_to_a_folder` was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** None yet.
