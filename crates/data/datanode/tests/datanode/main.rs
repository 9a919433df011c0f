//! The block store on a disk that crashes, rots and fills; and whole datanodes under a scripted coordinator.

mod cluster;
mod crashes;
mod disk;
mod hoarding;
mod leftovers;
mod lending;
mod orders;
mod restarts;
mod room;
mod routes;
mod store;
mod support;
mod tickets;
mod twins;
mod unfinished;
