# One reset made `create --afresh` discard a sound draft

**Showed.** It called the draft damaged, deleted it with no message, and sent everything again.

**Cause.** The reset [was not retried](one-reset-ends-a-slow-restore.md), and any error counted as damage if the label could be read afterwards. So did an outage that had just ended, and a full local disk.

**Fix.** A pack is given up only if it fails for 10 s twice, with the label readable after each time, and the server does not say that it is busy. No other error is damage. A draft that is discarded is reported.

**Cost.** An unreadable pack takes 20 s to give up, and not 10.

**Test.** `an_object_is_given_up_only_if_it_goes_on_failing_after_the_label_was_read`.

**Found by.** An independent test of the operator's tools.
