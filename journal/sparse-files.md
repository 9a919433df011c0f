# Compacting sparse files

**The problem.** After 250,000 small writes with gaps between them, a file could no longer be copied, replaced or truncated. One commit may
copy about 98,000 extents and replace 200,000, and compaction could not join extents across a hole. Our tests of compaction only appended
to files or patched dense ones.

**The options.** Raising the limits only moves the cliff, and every commit waits for that work. Truncating in the background would not help
`cp`. So compaction now fills holes of up to 4 KiB with zeros, which compress to almost nothing.

**The catch.** Validation notices a truncate by counting the stored bytes in a range that was read. Zeros with an old version could make up for
bytes that a truncate had removed, and hide a conflict; a test shows it. So filled extents count as newly written. That can cost a needless conflict, if
a transaction has read there and somebody else changes any part of the file. Holes are therefore filled only in files of more than 32,768 extents.

**Known gap.** A file with 100,000 pieces that are each more than 4 KiB apart still cannot be copied in one step, nor one with 200,000 truncated in one.
It can be read, removed, and truncated in stages.
