# A download by S3 goes on after its file is closed to the reader (open)

**Showed.** A file of 200 MiB was made private after Bob had read its first byte, and he got all the rest. A file that is open on a disk does the same.

**Cause.** A GET is one transaction, and sees the rights of its snapshot.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/s3-download-goes-on-after-a-chmod), which is expected to fail.

**Found by.** [An independent review](../reviews/gateway-0.8.0.md).
