# Untidy input

## The problem

Other systems' public bug reports, tried on this one, found input that lost data or gave a wrong answer: a mistyped line in `batch`, a line of
spaces in a sample list, a read with no mate in a gzip file, a page of zeros in FASTQ, and a hidden leftover in a folder. Sound files were refused too.

## `batch`: which transactions an unreadable line spoils

A script sends its commit without reading replies, so `invalid` protects nothing. The options:

- **Stop at the first bad line.** Simplest, but a long-lived client with thousands of labels would lose all of them, and those that follow.
- **Spoil the label that can be made out of the line.** Wrong: a line that is not JSON may be two requests that lack a newline between them.
- **Chosen: spoil the label only if the line is JSON and has one, and otherwise all that are open.** "Open" is judged in the order of the input,
  by the reader, so it does not depend on timing. A misspelt op, a missing field and bad base64 are unreadable too, since they lose data in the same way.

A path that cannot exist, such as a relative one, still leaves the transaction usable. That request is clear, and fails as one for a missing folder does.
Under `pactfs run` or in a task the exit status may be ignored, so the line is also registered as unfinished work, which stops the commit.

## FASTQ

- **Pairs.** Requiring mates' names to match everywhere would refuse files named `left0`, `right0`, which work. Deciding from the first 16 KiB
  misses a lone read within them. The rule is: if any two neighbours are named as mates, or both reads of a pair claim the same end, all pairs must match.
- **Wrapped reads** are unwrapped, since commands count four lines. A parser that takes qualities until it has enough lets a cut-off read swallow the next one
  whenever the lengths happen to add up, so a `+` line among qualities is refused.
- **Zeros** are found by the search for the newline (`memchr2`), not by a second pass.
- **Dropped blank lines** would cost a write to the pipe for each read, so kept text is gathered up to the next refill.

Streams are read one at a time by each format's library, and the next is sniffed afresh. That one rule covers `cat`, parallel compressors and padding.

### What the checks cost

`examples/splitting.rs` on 503 MB of interleaved 150-base reads in memory (108 MB for the packed files), one core of a busy machine. Three runs of each version in turn, in MB/s of text:

| | before | after |
|---|---|---|
| `fastq`, split | 7,040 to 8,590 | 7,020 to 8,470 |
| `fastq-interleaved`, split | 4,530 to 5,260 | 5,900 to 6,490 |
| `fastq-interleaved`, whole, where names were not compared before | 6,830 to 7,100 | 5,880 to 6,430 |
| `fastq`, BGZF, split | 580 to 600 | 490 to 610 |
| `fastq`, gzip | 600 to 660 | 530 to 710 |

Split pairs got faster because a name's end is found with `memchr`, once. The packed rows differ by less than the noise.

## Jobs that were recorded earlier

Finished tasks are known by number. Leaving out a hidden file or a blank line, or keeping a bzip2 file whole, renumbers the rest, so a job stores its
`InputRules` and keeps them. Keeping the old numbers with gaps was rejected: a job would then mix tasks of both rules, and the count would be wrong.
Format 1 cannot store the new rules, and the earlier release may take a running job over until the upgrade is finalized. So until then a new job is planned by the
new rules, and fails wherever the old ones would differ. Running it by the old rules would have kept the wrong answers.
A published job has no such record, so it is up to date if either set of rules gives the very files that it read.

## Globs

A glob lists only the names that go on from its literal start. The name that equals that start is looked up apart, since a listing begins after it.
The first version did so for the starts `` and `.` too, and took the folder itself for a match. An existing test caught that.

## Tests that were replaced

| was | is |
|---|---|
| `a_bad_batch_line_spoils_nothing_else` | `a_bad_batch_line_spoils_only_the_transactions_that_it_may_belong_to`: the same lines and seven more, each with the labels that must and must not commit |
| `batch_lines` and `ids_and_labels_that_are_long_numbers_are_not_rounded` expected exit 0 | they expect exit 1, since they send unreadable lines |
