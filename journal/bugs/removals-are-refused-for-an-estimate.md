# On full namenodes, removals were refused for room that earlier ones had not taken

**Showed.** A user filled namenodes of 48 MiB, while another user's job ran. Removing her links by name, 128 at a time, was then refused. Tried again after 3 to 4 s, each removal committed.

**Cause.** Until the next flush, a removal of pinned rows is charged the most that it could take. That was about six times what it did.

**Fix.** A removal waits for that flush, up to 20 s, before it is refused. [The room can also truly run out](full-namenodes-refuse-a-removal.md).

**Test.** `a_removal_of_pinned_files_is_not_refused_for_what_earlier_ones_might_have_taken`.

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
