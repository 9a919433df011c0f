# Placing and choosing copies when links are full or machines are slow

## The problem

When 500 nodes each wrote 200 MB, 90% had finished at 14 s and the last at 35, against a limit of 9.5. A fluid model of fair links gave random placement about half of the links, and "least given" 80%.
It also promised gains from a wider window, from reading by backlog, and from repairing four blocks at once. We tried each with `verify/yardsticks/links`.

All figures are **single runs** of the dev profile, under a load of 40 to 150 on 32 cores, with links of 150 Mbit/s. With `--slow`, two of the 24 hosts have a third of that.

## Writes

Each of 24 hosts writes three blocks of 32 MiB. The limit is 10.7 s, and 32 s for a slow host's own task. The time includes the making of all third copies. Columns give the second at which that share of the tasks had ended.

| | seconds | half | 85% | last | busiest link, over its share | with slow hosts: half | 85% | last |
|---|---|---|---|---|---|---|---|---|
| random placement | 27.3 | 15.2 | 17.6 | 22.9 | 1.7 | 15.0 | 19.7 | 42.3 |
| least backlog, forgetting in 1 s | 20.7, 19.1 | 14.4, 13.7 | 16.8, 15.8 | 19.2, 17.8 | 1.6, 1.5 | 13.8 | 17.2 | 33.8 |
| that, and 128 MiB in flight | 20.3 | 14.4 | 18.1 | 19.9 | 1.6 | 15.7 | 18.5 | 36.4 |
| that, but datanodes pass the third copy on | 21.6 | 16.2 | 17.6 | 18.3 | 1.8 | 16.1 | 20.1 | 30.3 |
| **forgetting in 3 s, and patience with the last copy: kept** | 16.8 | 13.4 | 14.2 | 15.1 | 1.2 | 15.0, 14.1 | 18.4, 15.5 | **47.4**, 35.4 |

- **Placement.** Tickets come in batches, and most are never used, so counting them says nothing. A stream now asks for one as each large block begins. The coordinator counts those for each machine, and adds the load that it reports.
  In the last run the slow hosts took 3 and 4 blocks where the others took 6 or 7.
- **Moving on from a slow datanode was already there, and was too eager.** A last copy that lagged by a second was replaced, which happened 74 times for 72 blocks with no slow host. Now it may take as long again as the others took.
  We changed that together with the forgetting, so the last row does not say what each gained.
- **A wider window gained nothing**, and would take four times the memory. It was one factor in `StreamBudget::new_window`.
- **Passing the third copy on** spares a slow writer half of its sending, but made the others slower. It was the exchange of parts that outside writers use, without the local copy.

**The tail is not solved.** A slow machine's own task must still send two copies over its own link, and ends at three times the others' time. Passing on only for slow writers might halve that, but a writer cannot yet tell that it is the slow one.
We did not find why one run took 47 s.

## Long reads

Each of 24 hosts reads 96 MiB of its own, from memory. The limit is 5.4 s, and 16 s for a slow host.

| a span goes to the copy with | half | 85% | last | with slow hosts: half | 85% | last |
|---|---|---|---|---|---|---|
| **the fewest of our own calls in flight: as before, and kept** | 6.4 | 7.2 | 8.0 | 7.2 | 8.3 | 21.0 |
| the least sum of those and its last reported backlog | 6.8 | 7.3 | 7.9 | 7.1 | 8.2 | 17.1 |
| the least backlog when its run of 8 MiB began, as for cold reads | 7.7 | 9.0 | 10.4 | 7.2 | 8.1 | 17.4 |

The model had compared backlog with a random choice. But counting our own calls already sends less to a busy datanode, and is never out of date. Only the last task differed, which is a slow host's own, and by less than such runs vary. So nothing changed here.

## Short reads

A short read kept to the datanode to which it had a connection, however late that answered. Now one that takes over 10 ms, and four times the usual time, twice in a row is avoided for 5 s.
[A simulated test](../verify/sim/src/scripts/slow_datanodes.rs) holds that at most 8 of 32 reads go to a datanode that answers 20 ms late. Its effect on a night was not measured.

## Repair

A machine now gets four large blocks at once, and a fifth order waits. **We saw no gain**: with 8 hosts at 400 Mbit/s and 32 MiB blocks, a lost host was repaired at 49% of the links both before and after.
That is only three or four blocks for each host, and `repair_mib_per_second` spaces their orders by half a second. The model's 86% is for long repairs, which did not fit in this machine's memory.
