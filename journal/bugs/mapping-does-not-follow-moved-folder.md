# A mapping got no lease just after its folder had moved

**Showed.** A page was first touched just after another mount had moved the file's folder. A later `msync` failed with `ESTALE`.

**Cause.** The lease was asked for by the old path, and the page was then served without one.

**Fix.** The file is found again, and the lease asked for again.

**Test.** `mount::moved_folders::a_file_follows_its_folder_though_it_is_linked_or_mapped_or_that_keeps_moving`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester stored, synced, dropped pages and appended for 64 rounds while another mount moved the folder 126 times, and no call failed. In thirteen random runs of six processes on two mounts, with folders moving but no file renamed or removed, no call on an open file failed or read wrong bytes.

**Found by.** An independent tester of the mount's fixes.
