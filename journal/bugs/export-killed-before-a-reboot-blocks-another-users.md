# An export that died with its machine blocks other users' exports (open)

**Showed.** One user's export was killed. Another's, to a shared folder below it, then failed and named a token that only the first user or root can remove. Nothing is lost. Release 0.6.0 passed over the token.

**Cause.** It is the cost of [the fence](export-to-a-closed-top-is-not-fenced.md), which cannot tell a token of another machine or boot from that of a paused export.

**Fix.** None. Passing over it could let old bytes replace new ones.

**Test.** [A script](../../bugs/open/export-killed-before-a-reboot-blocks-another-users).

**Found by.** A comparison of the manual with that of 0.4.0.
