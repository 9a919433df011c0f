# `ls` and `snapshot list` sent other users' escapes to the terminal

**Showed.** A name with control characters was printed as it was.

**Cause.** Nothing looked at them.

**Fix.** Reports and messages show `?` for a control character when they go to a terminal, but for newlines and tabs. Pipes and files get
the name as it is.

**Test.** `a_name_sends_no_escapes_to_a_terminal` was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix, and found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
