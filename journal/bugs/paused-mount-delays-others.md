# A user who pauses a mount delays others' changes (open)

**Showed.** Bob listed a folder of Alice's and paused his mount. Her next change there took 0.73 s, and 0.01 s otherwise. He can repeat that in any folder that he may list.

**Cause.** A commit waits until each holder of the folder's lease has acknowledged its recall, or has not renewed for 825 ms.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/paused-mount-delays-others), which is expected to fail.

**Found by.** [An independent review](../reviews/leases-0.8.0.md).
