# A PUT to one key overwrote another that was linked to it

**Showed.** With `latest.bam -> v1.bam`, a sync of `latest.bam` gave `v1.bam` its bytes. So it was with hard links.

**Cause.** An overwrite followed the link, and truncated the file in place.

**Fix.** The commit first [detaches the name](../gateway-rules.md#keys), and the new file has the old one's owner and permissions. No write goes through a link to a folder.

**Cost.** Overwriting a link takes the right to write its folder. Writes through a link to a folder are refused. A new operation, in format 9.

**Test.** `test_a_call_changes_its_own_key_and_no_other`, `test_a_link_that_is_made_during_an_upload_is_replaced_and_keeps_its_permissions`, `test_new_metadata_reaches_no_other_name` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
