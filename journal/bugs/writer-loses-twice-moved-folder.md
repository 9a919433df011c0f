# A writer lost its writes when its folder moved twice in quick succession

**Showed.** With five moves a second, `fsync` failed with `ESTALE` within 14.

**Cause.** Having found the folder, the mount looked for the file in a later request, and gave up if it had moved again.

**Fix.** It looks at the snapshot in which it found the folder.

**Test.** `mount::moved_folders::a_file_follows_its_folder_though_it_is_linked_or_mapped_or_that_keeps_moving`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester stored, synced, dropped pages and appended for 64 rounds while another mount moved the folder 126 times, and no call failed. In thirteen random runs of six processes on two mounts, with folders moving but no file renamed or removed, no call on an open file failed or read wrong bytes.

**Found by.** An independent tester of the mount's fixes.
