# Large appends side by side were torn

**Showed.** Another mount's lines landed within records of 16 MiB, which eight programs appended.

**Cause.** A layer was sealed at 128 MiB wherever it was, since the door was queued behind the writers.

**Fix.** A full layer is sealed when the thread changes, or its count of calls in `/proc` has risen, or one call has gone on for another 64 MiB. The same test keeps a lack of room from refusing the rest of a call.

**Cost.** In an outage each file can hold one call's bytes beyond the mount's bound.

**Test.** `mount::whole_changes::large_appends_side_by_side_stay_whole`.

**Found by.** An independent test of the mount.
