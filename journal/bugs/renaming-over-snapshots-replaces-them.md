# A rename could replace `.snapshots`

**Showed.** `mv -T mine .snapshots` succeeded, and every mount then showed that folder in place of the snapshots.

**Cause.** A rename was refused only by the folders that held its two names.

**Fix.** That name is refused as a target too, with `EROFS`. A command can still store a `/.snapshots`, which the guide says is shown.

**Cost.** None.

**Test.** `mount::whole_changes::no_folder_can_be_moved_over_the_snapshots`.

**Found by.** An independent test of the clients.
