# A cache's transaction committed a replaced draft empty

**Showed.** `mv` or `sed -i` replaced a closed file's local `name`, and the commit stored no bytes over the old file. No release had this.

**Cause.** The close had moved the draft, and the tool replaced only the link that was left.

**Fix.** A draft stays at its name until the upload. One that a later write supersedes becomes a link, and the commit fails if it finds a file there.

**Test.** `test_a_caches_transaction_commits_what_a_tool_has_put_in_place_of_a_closed_file` and the next.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
