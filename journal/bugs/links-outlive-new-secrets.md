# Links that new secrets have ended are listed with URLs that work (open)

**Showed.** After `node rewrite --new-secrets` the old URL was refused, but `share list` gave a new one.

**Cause.** A link's proof is derived from its row and the present key whenever it is listed.

**Fix.** A row has a MAC by the key that it was made under, and is not described under another. Rows from before format 9 have none, and keep the bug until they expire, within a year.

**Cost.** 17 bytes in a row, from format 9.

**Test.** `keys_and_links_that_new_secrets_have_ended_are_not_listed`, which failed before.

**Found by.** A review of the gateway.
