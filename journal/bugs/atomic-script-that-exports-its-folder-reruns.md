# An atomic script that exports its folder runs again and again (open)

**Showed.** An atomic script printed a few lines, and ran `pactfs export` on the folder that held its log. It ran 8 times in 40 s, and had not ended.

**Cause.** This is a guess. The conflict names the folder, so it is not taken for one with the log. No fix has been tried.

**Test.** [`bugs/open/atomic-script-that-exports-its-folder-reruns`](../../bugs/open/atomic-script-that-exports-its-folder-reruns).

**Found by.** An independent test of the last fixes to batch scripts.
