# `touch` was refused with `EPERM`, and a closed folder could be opened

**Showed.** Setting a file's time to now without the right to write gave `EPERM`, where POSIX has `EACCES`. A folder that the caller may not read could be
opened, and failed only when it was listed.

**Cause.** Every refused change of attributes but a truncation became `EPERM`. Opening a folder asked the cluster nothing.

**Fix.** A change to now keeps `EACCES`. Opening a folder reads its note, which takes the same right as a listing but conflicts with no change of names.

**Test.** `mount::open_files::a_refusal_comes_from_the_call_and_with_the_number_that_posix_names` failed without the fix, and passes now.

**Cost.** One more request for each folder that is opened.

**Attempt to break it.** An independent review only read the refusals, and found nothing. On a real mount, as the superuser, it opened, synced and listed
a folder, before and after another mount had moved it, and that worked.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
