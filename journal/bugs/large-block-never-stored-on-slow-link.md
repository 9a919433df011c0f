# A block that took over 10 s to send was never stored

**Showed.** With 64 MiB blocks and 45 Mbit/s, `put` failed whatever its timeout.

**Cause.** One ticket had to cover all parts of a copy, and each try began at the first.

**Fix.** Later parts go with renewed tickets, and one whose ticket expired on the way is sent again alone. A datanode that has
begun a copy takes any fresh ticket of its writer for that block, even one that names others. Time in which parts are taken does
not count against the timeout. A datanode still throws the parts away if none comes for 12 s, so a copy needs about 90 KB/s.

**Test.** `a_block_is_stored_though_it_takes_longer_than_a_ticket_lives`, in `crates/app/cli/tests/program/slow_links.rs`. It failed
without the fix. The reproduction then passed.

**Cost.** A slow upload asks for tickets every 2.5 s. They live 10 s, as before.

**Attempt to break it.** An independent review reran the reproduction, which passed. It then put one datanode of three behind a
slow link, and found that clients now waited for that one: see
[one-slow-link-holds-up-clients](one-slow-link-holds-up-clients.md).

**Found by.** The independent reviews of `e9bd3a6`.
