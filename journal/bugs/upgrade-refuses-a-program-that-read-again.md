# After making its lock exclusive, a program could not overwrite new bytes that it had read

**Showed.** A program held a shared lock while another mount appended under one. It made its lock exclusive, read the new bytes, and got `ESTALE` when it emptied the file. 0.5.0 ran it.

**Cause.** The guard against [undoing an unseen write](lock-on-one-byte-lets-the-rest-be-reloaded.md) did not know what had been read since the lock was converted.

**Fix.** A conversion that reloads the file drops its pages, so the mount hears of each that is read again. Only the others stay guarded.

**Cost.** Those pages are fetched again. The guard goes by what the kernel reads, which is whole pages, some ahead, and for any program of the mount. Beyond it a program fares as on a disk.

**Test.** `mount::under_locks::a_converted_lock_may_overwrite_what_has_been_read_again`.

**Found by.** An independent test of the mends to the mount.
