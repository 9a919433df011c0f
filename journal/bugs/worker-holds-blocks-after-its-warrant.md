# A worker's key can keep a former submitter's transactions open (open)

**Showed.** Only by reading. The blocks and snapshots of transactions that it began while a job ran stay held after that job has ended.

**Cause.** Renewing a session needs no warrant, though [storing more](worker-stores-blocks-without-a-warrant.md) does.

**Why it is open.** No fix has been tried. The coordinator would have to know each transaction's warrant, after a failover too.

**Test.** None. The unchanged worker ends its transactions.

**Found by.** [A review](../reviews/following-the-code.md), by reading.
