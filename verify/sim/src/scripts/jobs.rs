//! A job outlasts a spell in which disks have no room, or its scheduler cannot be reached.
