# An old data folder was accepted, or was changed before it was refused

**Showed.** A datanode started on a folder that e9bd3a6 had made, and that held no copy. Other old folders were refused, but only after a missing file `owner` had been
written, and after empty segments had been removed.

**Cause.** Only the slots of copies told a datanode's format, and they were read during recovery. A folder was labelled as it was locked.

**Fix.** The file `filesystem` names the format. A datanode reads that, or else every slot, before it writes anything. A datanode's, a namenode's and a store's folders get
their labels only once their formats have passed.

**Test.** The two tests of `crates/app/cli/tests/program/old_folders.rs` failed without the fix. By hand, a namenode's folder and four datanodes' that e9bd3a6 had made, each without
its `owner`, were all changed before the fix, and were refused and unchanged after it.

**Cost.** The datanode's folder has a new format, 2, and every earlier one is refused.

**Attempt to break it.** An independent review started datanodes and namenodes on real folders of e9bd3a6 and 4b73d99, some without `owner` or `filesystem`. All were refused and
unchanged, but for [4b73d99's namenodes'](young-namenode-folder-is-misread.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
