# `sendfile` can copy the padding of a file's last page

**Gone** with [the new mount](../versioned-mount.md), by its rules 1 and 4. The test is `mount::races::sendfile_copies_no_padding_while_one_mount_appends_and_another_truncates`. What follows is about the old mount.

**Showed.** With one mount truncating a file ten times a second while another appended to it and sent it, 8 copies had zeros in 103 truncations. The
same loops on a local disk gave zeros too, in one run of two.

**Cause.** Only an answer to a stat, or a short answer to a read, can lower the kernel's size. The kernel disregards the latter if a write or a
notification has overlapped it, and then shows the padding up to its old size. A `sendfile` that stalls between taking the last page and reading the
size could do the same when a file grows.

**Fix.** Partial. The mount sends no notification while such a read is in flight, but it cannot hold back the kernel's own handling of a write.
Failing that read would give a mapping `SIGBUS`, and keeping an old size [loses writes](write-at-end-overwrites-append.md).

We then tried to refuse the read after all, with `EINTR`, if it was short, the kernel's size might be too large, and a write had been answered in the last
second. Each run had the script's loops and about 180 truncations. Neither form was kept.

| the mount | truncations that led to zeros | copies made | a program that maps the page |
|---|---|---|---|
| as it is | 60 | 46,429 | lived |
| refuses every such read | 0 | 2 | died of `SIGBUS` |
| refuses the first after 20 ms, and holds writes back while the kernel asks again | 11 | 56,626 | died of `SIGBUS` |

The first form never lets the size fall. The second still pads, as far as we can tell because nothing says when the kernel has taken in the answer to a
write, which raises the size to the old end and voids any read in flight. Dropping pages or notifying in another order cannot help with that: no
notification lowers a size, and the kernel chooses an append's offset before it asks us. To fail the append would break the promise that appends all land.

An independent review then had the mount `stat` its own file, by an `O_PATH` descriptor and from another thread, while it held a short read. It watched the kernel's size with
`AT_STATX_DONT_SYNC`, and answered only once that had fallen. An append that would raise the size too far was answered only after the last page had been dropped with no fill since, and
fills then waited until its size had shown. Four loops ran at once, sending to a pipe or a file, with an append every 5 ms or without pause.

| the mount | truncations | those that led to zeros | appends a second | what else |
|---|---|---|---|---|
| as it is | 638 | 330 | 950 | |
| lowers the size, for one read at a time | 690 | 3 | 830 | 16 reads gave up after 3 s |
| lowers it for several at once | 2,062 | 7 | 200 | 94 waits of a second |

So it helps greatly, but was not kept, since it is not sound. The seven were all sent to a pipe, and may be the kind that a disk gives too. But 94 times the mount could not see that the
kernel had taken in an append, and went on after a second by guessing. It cannot get the descriptor while it holds a file's first read, since that lookup can wait for the same page, nor
once the file has been moved or the folder lazily unmounted. The descriptor would also keep the mount busy after the last close. No form of it can be complete: an appender that never pauses
keeps the kernel's size too large, and each of its appends raises that under a `sendfile` that already has the page. Only refusing such appends would end that.

[Leases on files](store-of-an-outdated-byte-is-lost.md) do not cure it. With the script's appender open for reading too, so that each truncation waited until the pages had gone, three runs of three
still showed zeros. The harm comes afterwards, from a size that no lease lowers. To cover the script's own case, mere readers would also have to hold writers up.

That the mount can now see a thread's call was weighed, and nothing built. It could refuse the read to `sendfile` alone and spare a mapping, but a page that is served to one is there for both,
and the form that always refused never let the size fall.

**Test.** `bugs/open/sendfile-can-copy-padding`. We also tried to provoke the stall with a real-time process, and saw no zeros in 271,859 copies and
731 growths. With only another mount truncating and appending, no zeros showed either before or after the partial fix, so that has no test.

**Cost.** None.

**Attempt to break it.** An independent review saw the script show zeros, and show none on the program from before files had one node again. It looked for
a cure by reading only, and found none: an append goes to where the kernel last saw the end, and raises the kernel's size after our answer, so a padded
page could only be refused, which kills a program that maps it. With no truncation by another mount, its [random calls](../reviews/mount-fixes.md) saw no
zeros.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
