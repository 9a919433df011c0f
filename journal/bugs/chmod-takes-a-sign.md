# `chmod +111` set mode 0111

**Showed.** It took away all other rights, where chmod(1) adds these.

**Cause.** Rust's parser of numbers accepts a sign.

**Fix.** A mode with a sign is refused.

**Test.** `a_mode_with_a_sign_is_refused` fails on the program from before the fix. There was no reproduction.

**Cost.** None.

**Attempt to break it.** An independent review tried `-111` and an empty mode, and the same mistake in `truncate -s +2`. All are refused.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
