# Release 0.8.0 speaks only its own wire

**The problem.** A release spoke its predecessor's messages, so that nodes could be upgraded one at a time. This release replaces the workers' protocol, the heartbeats and the
mount's way of reading. Each would have kept two paths, of which the older would hardly be tested.

**The choice.** The upgrade needs a stop. `Formats::SPOKEN` is now apart from `Formats::KNOWN`: the first is offered in the handshake, and the second is what opens on a disk.
Negotiation, the format in force and `finalize` stay, so a later release rolls by speaking two formats again.

**What was not deleted.** The program still writes each earlier format until an operator finalizes. We weighed serving only reads until then, which would delete some
50 comparisons of formats. But an operator could then not try the new release on a real night and still go back.

**The records of formats 2 to 7** listed messages and stored types alike, 512 types in the last. We took out those that can be reached only from a message, and kept by hand the 24
that are also stored directly, such as `Queue` and `AuditRecord`. The recorded data folders remain the second guard.
