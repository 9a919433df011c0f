# `link` can fail with `ENOENT` while another link of the file is being removed (open)

**Showed.** On one mount two processes each linked a file and removed their link, and two asked for its stat. Within a few hundred rounds `link` said that the file did not exist.

**Cause.** By reading. After an `unlink` the kernel takes one from its own count of links. If a stat has told it the new count first, that makes 0, and it refuses to link such a file.

**Fix.** None yet.

**Test.** `bugs/open/link-gives-enoent-beside-unlink`.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the clients.
