# With `--max-age`, `readlink` fails while its own mount moves a folder above the link (open)

**Showed.** Three programs renamed the folders above a symbolic link without pause. Of about 1,000 calls to `readlink`, or opens through the link, 1 to 3 got `ESTALE`. 0.6.0 has it too.

**Cause.** By reading, `check_trusted_name` works out a path and sends it without holding [its folders' locks](waiting-move-stalls-its-mount.md). `link` calls it too, but was not seen to fail.

**Fix.** None has been tried. It could take `lock_paths` first, as the rest of `link` does.

**Test.** `bugs/open/own-move-fails-readlink`.

**Found by.** An independent test of the fixes to the mount.
