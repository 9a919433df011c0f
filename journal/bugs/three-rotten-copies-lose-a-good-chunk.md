# With all three copies of a block damaged, repair can delete the only good instance of a chunk (open)

**Showed.** In an independent review each of three copies had two bad chunks, and each chunk was good in one copy. `fsck` had one
copy deleted, and the other two could not make a good one. It takes damage to three datanodes at once, and one chunk that is bad in
two of them, which is more than [the promises](../../docs/promises.md) allow for.

**Cause.** [The rule that keeps a corrupt copy](fsck-destroys-the-only-good-chunk.md) does not apply if the block lists two others,
though nobody has read them (`UNREAD_OTHERS_MIN`).

**Fix.** None has been tried. A cure would keep every corrupt copy until another has been read whole. All three could then be kept,
so a cluster of three datanodes would also need a way to mend a copy where it lies.

**Test.** `bugs/open/three-rotten-copies-lose-a-good-chunk`. It showed the bug in every run, and exits 0 if each copy is given
only one bad chunk.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
