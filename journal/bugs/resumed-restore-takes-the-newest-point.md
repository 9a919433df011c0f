# A restore of a named point that was run again without it restored the newest

**Showed.** `backup restore --point OLD` stopped part way. Run again without `--point`, it dropped its draft, published the newest point and exited 0. The manual says that the default is the point that an unfinished run took (K11).

**Cause.** The draft's note named the point only if it had been taken for being the newest.

**Fix.** It always does. The note's form is the same. A draft that an older release began with `--point` still names none.

**Test.** `offsite::an_unfinished_restore_keeps_a_point_that_was_named_until_another_is`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the operator's tools.
