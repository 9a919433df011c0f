# Full size, after the work on slow machines, short reads and cheaper bytes

## The questions

They need separate machines: loopback has no links to fill, no slow machines, and makes a message nearly free.

1. Do the quiet, the troubled and the large night gain from cheaper short reads and from maps that members give? The program from before runs in turns with the new one.
2. Do a few slow machines still set the time of the sort, of all writing, and of one file for all?
3. Does the shuffle's grid win for the night's small runs?
4. How long do 1,000 imports of pandas take, as tasks and as scripts?
