# Full size, after patch rows, members' queries, the shuffle and routes

## The questions

They need separate machines: loopback has no links to fill, no slow machines, and makes a message nearly free.

1. Now that a patch task's reads need no namenode, how long do the quiet, the troubled and the large night take on 500 nodes, and what do the machines wait for?
2. Do analysts stay within their guard, now that members answer them? Was the large night's stall the program's?
3. How far are the sort of 100 GB, all writing, and one file for all from the links' limit?
4. Does the shuffle's grid still win for the night's small runs?
5. How long do 1,000 imports of pandas take, and how many connections do they open?
