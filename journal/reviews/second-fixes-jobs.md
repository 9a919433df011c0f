# An independent review of the second round of fixes to jobs

The reviewer wrote none of these fixes, and none of the changes to checks. The verdicts come from reading. The checker's own 83 tests passed, but no fault run was made.

## Existing checks that were changed

| check | change | verdict |
|---|---|---|
| `verify/faults/load/samples.py` | It removes the next job's output before it joins the first job. | Stricter. That output alone made the job stale, so `joined_stale` could not fail. The output's digests are taken before, and nothing more is drawn from the seed. |
| `verify/faults/checker/pipelines.py` | "has changed" is an error for an unchanged job. | Stricter. It only adds an objection. |
| `check_deaths` | Three more reasons excuse a node's stop. | As strict for every run that could be made before: only `verify/faults/rig/harsh.py` gives them, to the nodes that it strikes and while it does. Like "corrupt bytes", they excuse any exit in that time, so a panic then would pass unless its log is read. |
| `verify/faults/rig/cluster.py` | The tasks' accounts start at a random number. | As strict. Each worker still has ten of its own, all below 2^31, and nothing is drawn from the seed. |
| `a_users_link_cannot_lead_an_administrator_to_give_away_what_is_anothers` | The administrator's `mkdir` and `chmod` go through a link to the user's own folder, and no longer to another's. | As strict. Every refusal stays, and a `chmod` of the administrator's own folder through a user's link must still work. The old `mkdir` is now meant to be refused, which the next test demands. |
| `reading_one_file_for_long_takes_bounded_memory` | Its body is shared with a second test. | As strict. The reads and the limit are the same, and it only runs `:` in addition. |
| `two_copies_that_are_rotten_in_different_places_make_a_good_one` | Its body takes a size and offsets. | As strict. It passes the same ones as before. |
| the rig of `slow_links.rs` | It takes a number of datanodes, and counts slow bytes. | As strict. The old tests still get two datanodes and the same rates. |

## What was tried

Some forty small jobs ran on real processes, with tasks that move, copy, link, rewrite and remove files on their mount. Those that published were submitted
again, and most once more after a change.

| found | |
|---|---|
| [A file that was renamed and then moved into `outputs` was lost](../bugs/renamed-then-moved-file-is-lost.md) | fixed |
| [An administrator could not cancel a job while no scheduler ran](../bugs/administrator-cannot-cancel-without-scheduler.md) | fixed |
| [So is one that is moved in two steps](../bugs/file-moved-in-two-steps-is-lost.md) | fixed later |
| [The check for moves fails some sound jobs](../bugs/copied-output-taken-for-move.md) | new with that check, and fixed later |
| [A job's own write through a link makes it stale](../bugs/own-write-through-link-makes-job-stale.md) | open, and new since `e9bd3a6` |

No job was wrongly called up to date.

## Not tried

Faults during these jobs, resuming them, and the fix to the pool of memory, which was only read.
