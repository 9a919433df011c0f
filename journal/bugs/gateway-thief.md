# The thief of a gateway's file can disturb that gateway's users (open)

**Showed.** By reading. They can abort its transactions, and announce a false URL for new links. With any presigned URL they also have that whole S3 key. Nothing committed is lost.

**Cause.** `Renew`, `Abort` and `CloseSession` carry no token.

**Fix.** None has been tried.

**Test.** None. It takes a forged gateway.

**Found by.** [An independent review](../reviews/gateway-0.8.0.md).
