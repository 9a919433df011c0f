# A silent target outlasted `--timeout`

**Showed.** With a server that took connections and answered nothing, `backup list --timeout 3s` was still waiting after 75 s.

**Cause.** The timeout was looked at only after a request had failed.

**Fix.** A request fails once the target has sent nothing for that long. Any answer, or part of one, counts, so a slow link is not taken for a silent one.

**Cost.** Bytes from S3 are copied once more.

**Test.** `a_silent_server_is_given_up_after_the_timeout`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
