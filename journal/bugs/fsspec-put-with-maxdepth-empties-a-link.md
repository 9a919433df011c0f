# fsspec's `put` with `maxdepth` passed over a link to a folder

**Showed.** The files that the link led to were left out, with no error.

**Cause.** The check for such links was skipped when a depth was given.

**Fix.** It is made then too.

**Cost.** A link at the last level is refused as well.

**Test.** `test_put_refuses_a_link_to_a_folder_whatever_its_depth`.

**Found by.** An independent test of the clients.
