"""A cluster on one machine, with each node on a network and a disk of its own, and the faults done to it."""
