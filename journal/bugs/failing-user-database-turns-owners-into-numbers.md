# A failing user database turned owners into numbers

**Showed.** By reading: while lookups failed, `import` stored numbers as owners, and `export` left files to root. Both exited 0.

**Cause.** An error was taken for the answer that there is no such name.

**Fix.** The error stops the command. An export that keeps no owners looks nothing up. A name service that itself answers "no such user" while it is down cannot be told from one that means it.

**Cost.** No import runs while the database fails.

**Test.** `owners_are_not_guessed_when_the_user_database_fails`.

**Found by.** An independent test of the operator's tools.
