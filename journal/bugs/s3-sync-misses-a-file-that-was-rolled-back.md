# A sync missed a file that had been rolled back

**Showed.** After `mv sheet.bak sheet.csv`, the mirror kept the spoiled sheet.

**Cause.** `LastModified` was the mtime, which went back.

**Fix.** It is [when the key got its bytes](../gateway-rules.md#dates), also through a link or a renamed folder.

**Cost.** One more operation in each GET and for each listed folder. A rename of a folder writes one more row, from format 9. A `chmod` makes a sync send the file again.

**Test.** `test_a_keys_date_moves_on_when_older_bytes_take_its_place` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
