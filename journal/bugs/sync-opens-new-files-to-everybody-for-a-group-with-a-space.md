# `user sync` made everybody's group a user's first

**Showed.** Her primary group, `smith lab`, was skipped. The next was the group of all users, which could then read her files of mode 640.

**Cause.** Unusable names were taken out of the list, the first too.

**Fix.** She gets the first group `NAME@alone`. Skipping her would skip everybody where the primary group is `domain users`.

**Cost.** Her lab does not get her files' group rights either.

**Test.** `an_awkward_user_or_group_opens_nothing_and_stops_nobody_else`, which failed before.

**Found by.** An independent test of rights.
