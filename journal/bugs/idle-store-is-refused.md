# `msync` can fail with `ESTALE` though nothing was lost (open in part)

**Showed.** Six processes on two mounts each raised a counter of its own in one mapped page. About twice a minute, `msync` or `fsync` failed for all three on one mount, though every
counter was right. It also fails every time for a program that stores what its own bytes already hold, while another mount writes elsewhere in that page. An independent review found both.

**Cause.** A page that comes back unchanged, after another has changed it, is taken for [a store that was missed](store-of-an-outdated-byte-is-lost.md). But a store can be idle. And
the kernel marks a page dirty at a store's fault, and can write it back before the store is made.

**Fix.** Partial. Such a doubt is dropped once that page comes back changed, as it does when the interrupted store is made. So a program that is alone on its mount and changes
something is never refused for this, and others only if they sync in that moment. An idle store cannot be told from one that puts back the other's bytes: the kernel sends the same
page for both. To accept both would lose the latter in silence, as before, which is worse. The leases that would cure that bug would cure this one.

**Test.** `mount::outdated_pages::a_page_that_comes_back_unchanged_before_its_store_is_not_in_doubt` passes, and its program failed without the fix.
`bugs/open/idle-store-is-refused` shows what is left.

**Cost.** A missed store goes unreported if the program changes something else in that page before it syncs. That was so already unless the mount had committed in between.

**Attempt to break it.** An independent review had four processes on two mounts raise a counter each in one page, with 600 calls of `msync`. Every counter was right, and one call was refused, as this page allows.
