# Away from the site path, a link's size is not that of its text, and `cpio` copies it to another file (open)

**Showed.** On a mount that lies elsewhere, and under `run --mount`, a link to `SITE/ref/hg38.fa.old` reads as `MOUNT/././ref/hg38.fa.old`, but `lstat` gives the stored target's length. `cpio -p` reads that many bytes, exited 0, and made a link to `hg38.fa`. With other lengths the copy dangles.

**Cause.** `SiteLinks::shown` changes only what `readlink` gives. Attributes keep `stat.size`.

**Fix.** None yet. A link's size should be that of the text that is shown, in `.snapshots` too.

**Test.** [A script](../../bugs/open/site-link-has-the-wrong-size), which is expected to fail.

**Found by.** An independent test of the clients.
