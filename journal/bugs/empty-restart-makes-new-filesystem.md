# Namenodes that all started empty made a new filesystem, if the arbiters had restarted too

**Showed.** It is what [an earlier fix](restored-namenodes-take-empty-filesystem.md) left. `ls /` then showed nothing, and exited 0.

**Cause.** Only the datanodes then remember the old filesystem, and the new one was made before any was heard.

**Fix.** A datanode that finds no coordinator tells every namenode whether its disk belongs to a filesystem. Nobody proposes a view of blank disks once one has said so, nor until
all have said that theirs do not, or two have and 3 s have passed (`commit/founding.rs`). The namenodes' files say how many datanodes there are. Nothing is written meanwhile, so
putting back one real folder is enough.
Two were [not enough](silent-datanodes-go-unheard.md), and now all must speak.

**Test.** `namenodes_on_empty_folders_make_no_filesystem_while_the_datanodes_have_one` in `cli/tests/program/namenode_history.rs`, which failed without the fix. The reproduction then exited 0.
`status_says_when_the_datanodes_have_known_another_filesystem` relied on the bug to make its second filesystem. It now empties the datanodes too, and checks the same advice.

**Cost.** A first start waits for two datanodes. There is a new request, and a new key `datanodes` in each node's file.

**Attempt to break it.** An independent review made first starts with no datanodes, with one, and after `pactfs init`, and ran the fault tests, which start two filesystems. All formed a view.
It [fixed](namenodes-told-of-no-datanodes-ask-none.md) the case of no datanodes, and put the rule into the model. The count in a namenode's file can be out of date: if that many empty datanodes speak before any other, the rest are not waited for. That was only read.

**Found by.** Not recorded. It was met while other bugs were being fixed.
