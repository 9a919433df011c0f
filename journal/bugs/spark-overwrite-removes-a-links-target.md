# A Spark overwrite removed what a link led to

**Showed.** Overwriting `latest`, a link to `run1`, destroyed `run1`. So did overwriting a partition that was a link to an archive.

**Cause.** The path to remove was resolved through its last name too.

**Fix.** A last name in pactfs stands for itself, and a folder takes the link's place. An append still goes through the link.

**Cost.** None.

**Test.** `test_an_overwrite_replaces_a_link_and_spares_what_it_leads_to` and the next.

**Found by.** An independent test of the clients.
