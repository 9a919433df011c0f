# The night at full size, after streams, fewer calls and leases

## The questions

They need separate machines, since loopback makes a message nearly free, and one machine cannot run 1,000 tasks at once.

1. How long do the quiet and the troubled night take on 500 storage nodes, beside 0.7.0 on the same machines?
2. Is the scheduler still a full core, and is the coordinator's machine still out of messages? If not, what do the machines wait for now?
3. With the same work for each node as 8 nodes get, is the wait at publication gone?
4. How long do 1,000 tasks, and 1,000 batch scripts, take to import pandas?
