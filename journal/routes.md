# One file for all machines, by fixed routes

## The problem

On 500 nodes, one file of 256 MB took 42 s to reach all, where the links allow 6. They were 17% used. [The tracker](crowds.md) had one holder grant every turn, and sent each reader to strangers.
It did nothing for reads of up to 128 KiB, with which every stream through `data` begins. And when 1,000 tasks imported pandas, each machine opened about 820 connections, since small files lie on all datanodes.

## The design

[The datanode's `routes`](../crates/data/datanode/src/routes/mod.rs) has it. Machines form groups of eight, each piece has one owner in each group, and the groups form a de Bruijn graph.
A stand-alone prototype of that gave the slowest of 1,000 readers 81% of its link. The product differs from the prototype's plan in five ways.

| question | the plan | what was built, and why |
|---|---|---|
| Whom does a reader ask? | the owner in its group | **Its own machine's datanode**, over the Unix socket. That costs one local copy. But routes and their failure detector exist once, all processes of a machine share the connections, and the datanode can fetch ahead for a mount that does not. |
| Who says that a block is hot? | the coordinator, as it locates | **A holder**, as before, since members locate too and no namenode sees all readers. The client then predicts for kindred blocks, and each answer tells it whether others shared the route. |
| What stops planted bytes? | a signed referral with the block's checksum | **The nonces of the copies are part of the cache's key**, and a holder serves only the copy that is named. So nothing is signed. A checksum would have let a reader test guesses of bytes that its ticket hides. |
| What stops two datanodes waiting for each other? | requests join only with the same list of machines | **A request joins only a fetch with fewer hops left.** That holds whatever the lists are. |
| Are holders passed over if slow? | no | **Yes.** With a tenth of the machines slow, most files have a slow holder. Any holder will do for the last hop, so the routes stay as they are. |

Datanodes pass whole pieces to one another without tickets, as they do fragments. The reader's ticket is checked by the datanode that answers it, which blanks what the ticket does not name. So small files that share a chunk can be routed, which the tracker refused.

## What it gains

`verify/yardsticks/links --hosts 32 --mbit 150 --block-mib 32 --only long_reference`, with the file cut to 128 MiB. The limit is 7.2 s, and 21.5 s for a slow host. These are **single runs** under a load of 60 to 90 on 32 cores,
of 0.7.0 in the profile `quick` and of the new program in the dev profile. Columns give the second at which that share of the tasks had ended.

| | program | half | 85% | last | busiest link, in files |
|---|---|---|---|---|---|
| no faults | tracker | 11.5 | 11.6 | 11.7 | 1.3 |
| | routes | 10.3 | 10.6 | 12.4 | 1.3 |
| `--slow`: three links at a third | tracker | 15.6 | 15.8 | 27.1 | 1.9 |
| | routes | 10.2 | 11.6 | 29.0 | 1.3 |
| `--pause`: four datanodes of one rack, which is half of a group | tracker | 13.7 | 14.2 | 19.0 | 2.0 |
| | routes, with the next machine as the one substitute relay | 15.1 | 16.1 | 20.6 | 2.1 |
| | routes, with seven substitutes spread over the racks: kept | 13.8 | 14.0 | 16.4 | 1.4 |

**At 32 machines the routes gain little, unless some are slow.** The tracker failed only in the hundreds, which this machine cannot run with limited links. 48 hosts read 256 MiB in 19.4 s at the median and 23.6 s at the last, against a limit of 14.3.

In the simulator, 96 machines read one file of 12 MiB in three blocks. The busiest sends 1.5 to 1.6 times the file, 1.2 if it is coded, and 1.9 to 2.2 with a holder and three others paused or dead. Part of that is what holders serve before they have noticed the crowd.
A machine opens at most 21 connections, or 30 for the coded file. For 300 small files, seven machines in eight open 9 to 16. [Tests](../verify/sim/src/scripts/crowds.rs) hold those counts.

## What failed

These are single runs of `links`, under a load of 40 to 130 on 32 cores.

- **A fixed half second of silence.** On 64 links of 50 Mbit/s it raised 632 false alarms, and the file took 23.6 s. With four seconds there were 3, and it took 18.4 s. The limit now grows with the time that a piece usually takes.
- **Judging a peer only by how fast it sends**, as the prototype did. With every tenth link at a third, half of 48 readers took 30.8 s, against 19.4 s with none slow. A slow machine that reads too has its own link full of its own reads.
  So the pieces that it owns reach it late, which looks like a wait for its source, and is not held against it. Longer rests and lower thresholds left the median of 32 readers at 12.6 to 14.8 s.
  Now each datanode tells how long pieces take to reach it, which gave 10.1 s, against 9.9 s with none slow.
- **That second detector has false alarms**: 121 in one run with no slow machine, at a factor of 2.5. We could not measure a cost: the median was 9.9 s with them, 9.6 s with the detector off, and 9.1 s at a factor of 4. The factor was 3. At full size most alarms were false, so [both detectors were changed](slow-datanodes.md#one-file-for-all).
- **Fetching only 4 MiB ahead** changed nothing on 32 machines, whose routes have at most four hops. It is 16 MiB for the eight hops of 500, which was not measured.

## What is left

- The dozen machines that are served before a crowd of short reads is noticed stay ahead of it, and go on dialing holders.
- A machine with no datanode reads from the holders.
- With no faults, the last reader ends up to a third later than the 85th percentile. We did not find why.
- Half of a group that fails leaves the other half twice the work, since groups lie within racks.
- A slow machine still takes the whole file over its own link.
