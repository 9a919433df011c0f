# Two targets with one address shared one alert

**Showed.** Two S3 servers had the same bucket and prefix. A point on one cleared the other's alert.

**Cause.** The cluster's record was named after the address alone.

**Fix.** It also has the server, or for a folder the machine. A target that is reached from a new host is known by its id, and keeps its record.

**Cost.** None. Only the second of two such targets gets a longer name.

**Test.** `targets_with_one_address_on_two_machines_are_watched_apart`.

**Found by.** An independent test of the operator's tools.
