//! Drives the real program and its real processes. One binary, with a module for each topic, keeps linking cheap.

mod bad_input;
mod batch;
mod block_life;
mod careless;
mod datanode_disks;
mod files;
mod hostile;
mod jobs;
mod joining;
mod keys;
mod last_copy;
mod library;
mod limits;
mod local_cluster;
mod maintenance;
mod mount;
mod namenode_disks;
mod namenode_room;
mod namesakes;
mod operations;
mod revoking;
mod run;
mod slow_links;
mod snapshots;
mod strangers;
mod support;
