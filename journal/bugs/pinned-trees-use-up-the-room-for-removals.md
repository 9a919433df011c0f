# On full namenodes, taking one tree apart left no room to remove the next

**Showed.** A user filled namenodes of 48 MiB, while another user's job ran that used none of her files. She then removed her folders one by one, and about the fifteenth `rm -r` was refused.

**Cause.** Removing a tree changes a few rows. But taking it apart, which frees nothing while it is pinned, drew on the same half of the reserve, until none was left.

**Fix.** Taking trees apart stops an eighth of the reserve sooner, and has an account of its own. [Removing very many pinned files by name](full-namenodes-refuse-a-removal.md) can still be refused.

**Test.** `taking_pinned_trees_apart_leaves_room_to_remove_more`.

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
