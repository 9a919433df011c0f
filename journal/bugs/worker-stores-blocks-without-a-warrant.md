# A worker's key could store blocks in a former submitter's name

**Showed.** By reading: with a session that it had kept open, a worker would be given write tickets after the user's job had been cancelled. Such blocks count toward that user's quota.

**Cause.** `Request::Allocate` needed only a session.

**Fix.** It carries the warrant. A worker must show a good one once format 6 is in force; until then one of release 0.5.0 may show none. [What it had begun before](worker-holds-blocks-after-its-warrant.md) it could still hold.

**Test.** The first test in `hostile/warrants.rs`.

**Cost.** One hash and one lookup for each of a worker's requests for tickets.

**Found by.** [A review](../reviews/following-the-code.md), by reading.
