# `snapshot diff` of a link to a folder showed nothing

**Showed.** A file was removed below `/lab/latest`, which was a link. The diff of that path was empty.

**Cause.** Only the link was compared.

**Fix.** PATH is followed, as by `ls`. A change to the link itself still shows.

**Cost.** One more request.

**Test.** `a_link_to_a_folder_is_followed`.

**Found by.** An independent test of the operator's tools.
