# A `get` that failed had emptied the file behind a link

**Showed.** With a link as the local name, a refused `get` exited 1 and left the link's target empty. A private file got that way had mode
644.

**Cause.** Anything but a plain file was opened with truncation and written through.

**Fix.** `get` follows the links, drafts beside the file at their end, and renames. A link that leads nowhere is refused, as `cp` does.
Devices, pipes and descriptors such as `/dev/stdout` are written through, and never truncated.

**Test.** `get_replaces_what_a_link_leads_to_wholly_or_not_at_all` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** It needs the right to write in the folder of the link's target.

**Attempt to break it.** An independent review reran the reproduction, and tried names with a final slash, `.`, links to folders,
`/dev/full`, named pipes and open descriptors. The last showed a new bug: [get-appends-to-open-file](get-appends-to-open-file.md).

**Found by.** The independent reviews of `e9bd3a6`.
