# An export that may not write in its top folder was not fenced

**Showed.** It put old bytes over those of a newer export from another machine, and both exited 0.

**Cause.** It could not make [the token](exports-from-two-machines-mix-two-moments.md) by whose removal a later export stops it. A later export to a folder below also passed over a token that it could not remove.

**Fix.** No file is renamed but below a token that is older than the snapshot. With a closed top, a first pass puts tokens where changes are needed, and a second takes a new snapshot.
A later export opens its own read-only folder to remove a token there. It fails if the token is beyond its reach, and its owner could write in the later one's top.

**Cost.** With a closed top, an export that has anything to change compares the trees twice. The token of a killed export stops other users' exports below it, until it is run again or the token is removed:
nobody can tell it from a paused one.

**Rejected.** Tokens in all writable folders beforehand. That changes the times of others' folders, which an export cannot set back.

**Test.** `an_export_that_may_not_write_in_its_top_is_fenced_too`, and `an_export_stops_one_above_it_whose_top_is_read_only_and_fails_if_it_cannot`.

**Found by.** Reading, while its family was mended.
