# `sendfile` can copy the padding of a file's last page (open)

**Showed.** With one mount truncating a file ten times a second while another appended to it and sent it, 8 copies had zeros in 103 truncations. The
same loops on a local disk gave zeros too, in one run of two.

**Cause.** Only an answer to a stat, or a short answer to a read, can lower the kernel's size. The kernel disregards the latter if a write or a
notification has overlapped it, and then shows the padding up to its old size. A `sendfile` that stalls between taking the last page and reading the
size could do the same when a file grows.

**Fix.** Partial. The mount sends no notification while such a read is in flight, but it cannot hold back the kernel's own handling of a write.
Failing that read would give a mapping `SIGBUS`, and keeping an old size [loses writes](write-at-end-overwrites-append.md).

**Test.** `bugs/open/sendfile-can-copy-padding`. We also tried to provoke the stall with a real-time process, and saw no zeros in 271,859 copies and
731 growths. With only another mount truncating and appending, no zeros showed either before or after the partial fix, so that has no test.

**Cost.** None.

**Attempt to break it.** An independent review saw the script show zeros, and show none on the program from before files had one node again. It looked for
a cure by reading only, and found none: an append goes to where the kernel last saw the end, and raises the kernel's size after our answer, so a padded
page could only be refused, which kills a program that maps it. With no truncation by another mount, its [random calls](../reviews/mount-fixes.md) saw no
zeros.
