# A late mapping that is made writable afterwards loses its stores in silence

**Showed.** A descriptor had given way, and another mount had written. Its program mapped it read-only, looked, called `mprotect` and stored.

**Cause.** Only a writable mapping's first touch is refused.

**Fix.** The first touch of any mapping that could be made writable needs the lease, as the guide said. A process that also locks the file is spared that for its read-only mappings,
since a read does not say what it is for, and a second SQLite connection reads beside the first one's mapping. That case belongs to [stores beside locks](store-beside-a-lock-is-lost-in-silence.md).

**Cost.** A program that only looks through such a mapping gets `SIGBUS` too.

**Test.** `mount::late_mappings::one_of_a_changed_file_gets_sigbus_though_it_is_read_only_or_follows_a_read`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
