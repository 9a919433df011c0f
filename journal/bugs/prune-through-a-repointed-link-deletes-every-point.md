# `prune` deletes every point if the target's link is pointed elsewhere meanwhile

**Showed.** A target was named by a symbolic link. Its disk gave read errors, so `prune --keep 100` waited. The link was pointed at a new, empty folder. `prune` deleted the manifests of both points in the old folder, and exited 0. Nothing could be restored.
A `create` that was sending as the link changed waited without end, and wrote a stray catalog in the old folder.

**Cause.** The path is resolved once for reading, writing, deleting and checking the label. But listings follow the link anew. So the old folder's runs met the new folder's empty catalog, and the old label vouched for both.

**Fix.** The store keeps the folder that its address led to when it was opened, and uses that for every request, as does the store that judges damage.

**Test.** `a_store_stays_with_its_folder_when_a_link_to_it_is_pointed_elsewhere` in `backup/src/stored/store.rs`, which was not run without the fix. The finder's script exits 0.

**Cost.** None.

**Found by.** An independent test of the operator's tools.
