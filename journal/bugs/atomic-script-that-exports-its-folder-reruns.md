# An atomic script that exported its folder ran again and again

**Showed.** An atomic script printed a few lines, and ran `pactfs export` on the folder that held its log. It ran 8 times in 40 s, and had not ended.

**Cause.** A conflict names the path that the transaction gave. For a size that came with a listing, that is the folder. The worker compared only the log's own name.

**Fix.** It also looks up that path. The next run has its logs in its transaction if the path leads to a log, or to a folder above one and the conflict was over a file's size or version.

**Test.** `an_atomic_script_that_exports_the_folder_with_its_log_is_run_again_once`.

**Cost.** A run that lost to another file in that folder is treated alike, so the next one's log shows only when it ends.

**Found by.** An independent test of the last fixes to batch scripts.
