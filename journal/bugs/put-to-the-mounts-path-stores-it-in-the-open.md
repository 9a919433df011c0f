# `put` to `/pactfs/private/x` stored the file in the open

**Showed.** It made `/pactfs/private` inside the filesystem, with mode 755, and exited 0.

**Cause.** Commands take paths without the site path, and make missing folders.

**Fix.** The coordinator refuses to make a folder at the site path, and gives the path that was meant.

**Cost.** A cached row is read for each new folder. A folder of that name can now come only by a rename or a copy.

**Test.** `no_folder_is_made_at_the_mounts_own_path`, which failed before.

**Found by.** An independent test of rights.
