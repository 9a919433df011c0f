# Away from the site path, a link's size is not that of its text, and `cpio` copies it to another file

**Showed.** On a mount that lies elsewhere, and under `run --mount`, a link to `SITE/ref/hg38.fa.old` reads as `MOUNT/././ref/hg38.fa.old`, but `lstat` gives the stored target's length. `cpio -p` reads that many bytes, exited 0, and made a link to `hg38.fa`. With other lengths the copy dangles.

**Cause.** `SiteLinks::shown` changes only what `readlink` gives. Attributes keep `stat.size`.

**Fix.** A link's size is that of the text that is shown, in `.snapshots` too.

**Test.** `such_a_link_has_the_size_of_the_text_that_a_mount_shows`. The finder's script exited 1 before the fix, and 0 after.

**Found by.** An independent test of the clients.
