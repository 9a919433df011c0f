# An independent review of the fixes to commands, transactions and snapshots

It also covers the six fixes that were [carried over](../unreleased-work.md). Each bug's page says what was tried against it.

## What was tried

All 22 reproductions of the bugs that were said to be fixed exit 0. Over a hundred further command lines ran on real clusters: final slashes and dots, links that dangle, loop or lead into
the source, closed, full and wrong-way streams, descriptors by name, the same under `run` and in a task, and commands that were stopped now and then while the cluster was down.

## What was found

| bug | |
|---|---|
| [`put /dev/stdin` with stdin closed emptied the file](../bugs/closed-stream-reopened-by-name.md) | fixed |
| [`get` to an open descriptor appended](../bugs/get-appends-to-open-file.md), which a fix had caused | fixed |
| [A short timeout was outstayed by minutes](../bugs/paused-command-outstays-timeout.md), which a fix had caused | fixed |
| [`rm -r /d/.` removed the folder](../bugs/rm-takes-a-final-dot.md) | fixed |
| [An answer that went nowhere exited 0](../bugs/unprinted-answer-exits-0.md) | fixed |
| [Four more commands exited 1 after their change](../bugs/unreported-change-exits-1.md) | fixed |
| [`ls` denied a dangling link](../bugs/ls-denies-dangling-link.md) | fixed |
| [A snapshot keeps a count of links that is too high](../bugs/link-count-counts-removed-tree.md) | fixed later |
| A file of over 200,000 pieces cannot be truncated | [fixed later](../bugs/scattered-file-cannot-be-truncated.md) |

These differ from coreutils, and were left. `mv` is rename(2), as promised, so it moves a link onto its own target. `put` and `mkdir -p` make what a dangling link leads to, and `du` and `get` follow a link
that they are given. `cp` replaces a link at its target, and accepts a file as its own target.

## Changes to existing tests

| test | verdict |
|---|---|
| The namespace's model | As strict. It has the two new rules of `cp`, written on its own tree, and lost no comparison. |
| The simulator's recorder | As strict. It holds the same handle as before, by another expression. |
| `a_block_is_said_to_be_queued_for_just_as_long_as_it_awaits_the_disk` | Stricter: it demands at once what it waited for. |
| The replicas' harness | As strict. Two statements changed places, and no assertion changed. |
| `only_the_unfinished_tasks_run_again_and_the_jobs_that_waited_follow` | Stricter: it only gained checks. |
| The scripted datanodes | As strict. They gained a mood, which only the new test uses. |
| `bench pipelines` | As strict: the index is still made, and its check is unchanged. The merge step now reads its output once more, so earlier times are not comparable. |

## What was not tried

The starved crowd, trees near the limit of one request, a pipeline of over 1,000 processes, and the cost in speed of versioned times.

## The new tests

Those of files, joining, keys and snapshots passed twice on two cores of a very busy machine, and those of the client, the link, the datanode and the namespace three times. None waits for a
fixed time. The three in `integrations/python/tests/test_refusals.py` fail with their fixes taken out, and pass with them. Closing idle connections now has a test.

## A second review: eras, staged copies, deep trees and final dots

The four reproductions exit 0. Each bug's page says what was tried against it. Most of the time went to the counts of blocks' references, and none was found wrong: not on real
clusters with kills and aborts during staging, not in 1,500 seeds of `scripts/simulate --scattered`, and not in 4,000 seeds of a new random workload, which recounts them after every batch. The
suite runs 60 of each. That workload was seen to catch two mistakes that were planted in the staging. Older seeds deal what they did.

| bug | |
|---|---|
| [A process of another build could join, and fail after its change](../bugs/joined-build-mismatch.md), which a fix had caused | fixed |
| [A copy of a busy file starved](../bugs/copy-of-busy-file-starves.md), which a fix had caused | fixed |
| [One commit's truncations could scan without bound](../bugs/truncations-scan-without-bound.md), which a fix had caused | fixed |
| [An administrator's `ls -l` of a link was refused](../bugs/admin-cannot-list-users-link.md), which a fix had caused | fixed |
| [A failover could leave fates behind](../bugs/failover-leaves-fates-behind.md) | fixed |
| [A file of over a million pieces cannot be copied](../bugs/million-pieces-cannot-be-copied.md) | fixed later |

Two other limits were judged to break no promise. To overwrite more than 200,000 pieces is a transaction that is too large: it is refused whole, it can be split, and `put` replaces such a file.
A job, Python and a mount name files by paths, and give an error beyond the longest.

| changed test | verdict |
|---|---|
| `others_commits_pass_a_users_queue_of_long_ones` | As strict. Each of the 1,000 commits makes the same scan of 200,000 extents, the bound is the same, and it now checks why they are refused. It was seen to fail with that queue taken out. |
| `a_file_too_fragmented_to_overwrite_in_one_commit_can_still_be_truncated_and_removed` | As strict about the bound, which it meets by overwriting. The old refusal was the bug. But it removed the file only after emptying it, which was weaker. It now does each to a file of its own. |
| `a_users_link_cannot_lead_an_administrator_to_give_away_what_is_anothers`, and `..._to_destroy_or_copy_what_is_closed_to_him` | Stricter. The read that showed the file unharmed now goes by its real path, and the one through the link must be refused. |

This review changed four tests that speak the protocol of joining raw, to name its new version. The case of an unknown version moved to a test of its own, since it is now answered.
The two tests of staging lower the threshold, since their copies now fit in a commit.

On two cores of a busy machine the new tests of real processes took from 1 to 19 s each, and none waits for a fixed time.

## Links and names

A later independent review, of the rows that lead from a file to its names, and of what snapshots make of them.

Both reproductions exit 0, and so do the older ones about links and snapshots. `namespace/racing_links.rs` is new: transactions that overlap and share batches link, move, remove, keep and
bring back, among upkeep and failovers. It holds counts against walks, and a snapshot's answers against a serial twin and against bounds that follow from walks. After the fixes below it passed 1,500 seeds.
On a real cluster, six programs made 5,409 such changes, without keeping, while namenodes were killed ten times. All 291 names in 35 snapshots and the present had the right count, and a colleague could read each.
With one file in 6,000 folders and in another 52,000 levels deep, a count during their removal took about 0.4 s and a read in a snapshot 0.7 s, in a debug build on a very busy machine. Another user's commits took
25 to 64 ms before, and 98 to 232 ms while four programs asked for such counts.

| bug | |
|---|---|
| [Removing part of a kept tree gave a closed file away](../bugs/tidying-kept-tree-changes-snapshot.md) | fixed |
| [A count could stop a deposed namenode](../bugs/count-on-lost-snapshot-panics.md) | fixed |
| [Only eight ways to a file counted](../bugs/snapshot-forgets-ninth-way-to-file.md) | fixed |
| [The check for a last link gave up](../bugs/last-link-of-many-is-not-seen.md) | fixed |
| [A file that never was left a fate](../bugs/unwritten-file-leaves-fate.md) | fixed |

That a snapshot refuses a file whose remaining names have been closed since is what permissions.md promises. So is the refusal to follow another administrator's link, or one into a group's folder: it changes nothing, and says what to type.

| test | verdict |
|---|---|
| `a_tree_can_be_read_while_its_removal_is_being_applied` | As strict. Its reader is given what a namenode gives, and the batches are applied meanwhile as before. Given the newest rows instead, it failed three times in three, with the old refusal. |
| The reader of a named snapshot in `script.rs` | As strict. It is judged by the last batch that was applied, whose rows it read before too. No expected answer changed. |

`fsck` compares the new tables between name-replicas as it does all rows, but checks no names against each other. Only the tests' recount does. The reserve and the limit on a commit's size were only read.

This review changed one test's rig, which has been [checked independently](changed-fault-tests.md#changes-since-e9bd3a6). `readers_keep_what_their_mount_has_committed_just_before_the_file_goes` failed once on a very busy machine, because its rival
looked for a file that it had removed already. By reading, the connection's check for idleness, every 15 s, had cancelled the rival's turn after its commit. That turn now runs to its end, and the answer is held until then. No assertion changed.

## A third review: the commands against coreutils, and staging through failovers

An independent review of the commands, `run`, `batch`, the courier, staging and the counts of links, as they were in `4fc7029`.

A random script gave the same commands to pactfs and to coreutils, on paths with final slashes and dots among links that dangle and loop, and compared both trees, with their counts of links,
after each. Over 1,500 succeeded, most of them after the fixes below, and many more were refused: directly, under `run`, and through the courier in tasks. No refusal changed anything. Over 200 snapshots were taken on the way, and at the end each listed the same
sizes, times and counts as when it was made, and gave the same bytes. About forty further command lines tried streams, descriptors, odd local names, signals and extreme numbers.

| bug | |
|---|---|
| [`cp` of a link made another link](../bugs/cp-copies-link-not-file.md) | fixed |
| [What `get` wrote to `/dev/stdout` was written over](../bugs/get-to-descriptor-is-written-over.md) | fixed |
| [A misspelt `txn` committed by itself](../bugs/batch-ignores-misspelt-field.md) | fixed |
| [A failed `get -r` left its draft](../bugs/failed-get-leaves-read-only-draft.md) | fixed |
| [Times before 1970 were shown wrong](../bugs/ls-shows-early-time-as-1970.md) | fixed |
| [A file of over a million pieces could not be copied](../bugs/million-pieces-cannot-be-copied.md) | fixed |

Nothing wrong was found by reading the staging. The failovers in the middle of it, which that last page describes, were tried only after it had been rewritten, and by its author.

These also differ from coreutils, and were left. `cp` replaces a file by its name, as `--help` says: so `cp -r` of a folder replaces a file too, and neither `cp` nor `get` heeds that file's mode or keeps its other hard links.
`mkdir /new/.` makes `/new`. A final slash in a link's target is passed over. A time after the year 2262 is stored as that year. `batch` gives back an `id` that is a number beyond 64 bits rounded.

Not tried: several users in the random script, `run --mount`, failovers during the random script, namenodes that fill up during staging, and the Python package.

| changed test | |
|---|---|
| The namespace's model | It follows a link in a copy that is not recursive, as the code now does. No comparison was lost. |
| The namespace's harness | It gives its thresholds to transactions too, so that small files are borrowed. |
| `a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced` | It only gained a step. |

## A fourth review: loans, and the third review's other fixes

An independent review of the six fixes above. Each bug's page says what was tried. The reproductions of all the earlier bugs in commands were run again, and none showed its bug.

Nothing wrong was found in copies that borrow their extents. By reading, every way to a lender is a read that the commit validates, and only a commit, compaction and a change of copies alter the extents of a file
that has a name. No transaction at a named snapshot can write, so none can copy.

| bug | |
|---|---|
| [Work whose `abort` was refused was committed](../bugs/refused-abort-leaves-work-to-commit.md), which a fix had made likely | fixed |
| [`txid` in place of `txn` committed by itself](../bugs/batch-takes-txid-for-no-label.md) | fixed |
| [`batch` rounded long ids and labels](../bugs/batch-rounds-long-numbers.md) | fixed |
| [A final slash in a link's target was passed over](../bugs/slash-in-links-target-is-dropped.md) | fixed |
| [`get` to a thread's name for stdout was written over](../bugs/get-to-descriptor-is-written-over.md) | fixed |

That `cp -r` of a folder replaces a file is what `cp --help` and the promises say, so it stays.

Not tried: large copies from Python, which sends the same operation, and a disk that is damaged during a copy.

| changed test | verdict |
|---|---|
| The namespace's model | As strict. It compares the same answers and trees, and still refuses a link onto its own file. It never calls the code that it judges. |
| The namespace's harness | As strict. A test that sets no thresholds has the usual ones, as before. One that does would otherwise never borrow, and so never stage. Its demands for adopted and abandoned stagings are unchanged. |
| `a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced` | As strict. The new step aborts, so those after it meet the same files. It shows only that the copies are accepted: no test commits a million pieces on real processes, as the reproduction did. |

This review added a line to `what_get_adds_to_an_open_file_is_not_written_over_by_what_follows`, and changed no other test.
