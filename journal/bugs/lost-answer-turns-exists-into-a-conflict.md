# A lost answer turns `Exists` into `Conflict` (open)

**Showed.** One fault: a connection to the coordinator is reset, and no node fails. A program makes a file with `fs.open(path, "xb")`, and a rival makes that name first. `close` should raise `Exists`, a `FileExistsError`. If the coordinator's answer is lost, it raises `Conflict` instead: "could not commit, and changed nothing; run it again". So a claim that is guarded by `except FileExistsError` crashes. Nothing is lost. Under load, the loser of an S3 PUT with `If-None-Match` or `If-Match` got 503 with the same words, and not 412; that is another cause than `losing-conditional-put-gets-503-after-a-restart` has.

**Cause.** `record_refusal` (crates/meta/namenode/src/txn_table.rs) keeps only that a commit was refused, and whether by a quota. `decide` releases the transaction, so even the same coordinator answers the repeated request from `refusal`, which calls every other reason a conflict. `transact` then tries again and finds the true reason, but a file's `close` and the gateway's PUT do not.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/lost-answer-turns-exists-into-a-conflict), which is expected to fail.

**Found by.** An independent test of the core.
