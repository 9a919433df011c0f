# An `open` for writing beside two appenders jammed a file for `--timeout`

**Showed.** One program opened a file `r+` and wrote a byte, in a loop, while two of its mount and one of another appended. Now and then all four hung for 30 s. Appends then failed with `EBUSY`, and on the other mount with `EIO`. An opener with `O_WRONLY` did it too. 0.6.0 has it.

**Cause.** An append to the newer node holds the kernel's lock on it while `succeed_other_versions` commits an older node. If an `open` secured the newer node meanwhile, that commit waited in `must_wait_for_sibling` for it to give way. But the opener could neither write nor close without that lock. With `r+`, giving way goes through the door, which needs the lock too. With `O_WRONLY` it comes only 10 s after the node's last write in place.

[Keeping the lease for a second try](contended-open-gives-a-stale-descriptor.md) probably made it more frequent, since more opens secure their node: 15 jams against 3 under one load. That was not bisected.

**Fix.** A secured node never waited for the others. That was checked only before the wait, and is now checked throughout. The outcome is the same as if the append had come a moment later.

**Cost.** None is known. It was not timed.

**Test.** `mount::recalls::an_open_that_could_map_its_file_does_not_jam_appends` and `an_open_only_for_writing_does_not_jam_appends`. The load that first showed it gave no `EBUSY` or `EIO` in 120 s on eight files. It had given one of each in 100 s before.

**Found by.** An independent test of the fixes to the mount's leases.
