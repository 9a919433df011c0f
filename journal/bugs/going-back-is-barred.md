# Before `finalize`, 0.7.0 cannot read `cluster.toml` after a gateway or new secrets (open)

**Showed.** A cluster of 0.7.0 was upgraded to 0.8.0 and not finalized. After a gateway was added, or the secrets were replaced, 0.7.0's `cluster up` failed until that file was edited by hand. No data is lost.

**Cause.** 0.7.0 denies unknown fields there, and later releases write new ones whatever format is in force.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/slow/going-back-is-barred), which needs the program of 0.7.0. It failed on 0.8.0, and has not been run since.

**Found by.** [An independent review](../reviews/gateway-0.8.0.md).
