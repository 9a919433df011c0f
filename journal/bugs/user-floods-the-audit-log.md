# Any user could push everybody's records out of the audit log

**Showed.** With a log of 16 MiB, a user read a path of 3,800 bytes 20,000 times, which took about 2 s. The records of another's file that he had read were then gone, and the log showed a gap.
An earlier test also overflowed the records that wait in memory, and 22 of 40 reads had no line. A refusal on the way through a link was logged only under the link's path.

**Cause.** All users shared one log, which dropped its oldest records, and one buffer, which dropped its newest.

**Fix.** Both now make room by one rule, hierarchical max-min fairness: by user, then by kind of access, then by each level of the path. A refusal is logged under where the link led.

| option | verdict |
|---|---|
| Slow a user who writes too much of the log. | A night is one user's, and a slow flood hides as much. |
| A log for each user. | He would still push out his own record. |
| Thin the oldest segment of whoever has the most. | Built. 0.5.0 reads such a log, and shows a gap where segments were joined. |

No bounded log can keep all that a user does. To lose the line of one read he must now read, at each level of its path, so many of the neighbours that a sample of those stays.

**Cost.** A full log rewrites about a segment for each that it gains. A request that overfills the buffer thins 64 MiB before it is answered. Neither was timed.

**Test.** `a_flood_displaces_neither_others_records_nor_what_else_its_user_did`, and `a_refusal_through_a_link_is_found_under_the_folder_that_refused`.

**Found by.** [A review](../reviews/operations.md#left-as-it-is).
