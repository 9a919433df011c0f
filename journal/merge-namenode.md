# Joining two lines of work in `net`, the datanode, the block manager and the namenode

Release 0.1.0 (`abba8b6`) and the unreleased line (`53304d3`) had both changed these crates. The rule was that the release's
behaviour and bytes win, in the other line's layout. These are the places where that was not enough.

## Keys

The unreleased line read the attribute that holds a key's groups as a generation, so it refused every released key. A
certificate now has three attributes: the groups (`OU`), the number that the revocation list in the files goes by
(`dnQualifier`), and the registry's generation (`generationQualifier`). The last is left out while it is the first, so a key
that `user add` makes with no cluster is just what 0.1.0 made.

A registered user has the registry's groups, and any other the key's. We did not register users at their first call: that
would store rows which 0.1.0 cannot read, and a user with two keys would get whichever groups came first.

## Warrants for released jobs

A warrant is proved by a hash at the end of the name of its job's pin, which no released job has.

| option | why not |
|---|---|
| Accept any warrant for such a pin | Any worker could then name any groups, or the administrator. |
| A second pin, named for the warrant | Every way of ending a job would have to delete both, and 0.1.0 would leak it after going back. |
| The scheduler signs it | The namenode would need certificates, which the simulator does not have. |

So the scheduler makes a folder, named for the warrant's hash, in the job's own. It goes with the job. The namenode accepts it
only if a scheduler owns it, so no folder's mode matters, and only while the pin exists.

A lease on a file holds up others' commits, and a worker's session outlasts its jobs. So `TakeLease` shows a warrant too.

## What merged cleanly and was wrong

- **The low-water mark against slow links.** One line woke the reader of a large frame only for each half MiB. The other has
  that reader tell its sender every 250 ms that the frame is still arriving. Together, a link below 35 KB/s was silent for
  longer than that word lasts (15 s). A frame that takes 250 ms now drops its mark. Faster frames keep the saving.
- **The audit log against the reserve.** On a disk of 32 GiB or more both are 1 GiB, and even reads make the log grow. So
  reads could fill a disk that already refused files, and then nothing could be removed. Now new files are refused earlier, by
  what the log has yet to take. Removals are not charged for it: a disk that something else has filled needs them most.
- **The audit log's bound against "a change is never refused for earlier answers".** Once a request's traced refusals passed
  16 MiB, its remaining steps were refused as too large; a test of 0.1.0 showed it. Now only reads are held to that bound, and
  refusals past 8 MiB are counted in one line.
- **Ending sessions.** The registry ended sessions by a path that knew nothing of the allowances for listed transactions and
  outcome rows. There is one path now.

## Left out

- Backup and restore, and the eras in counters and in datanodes' files. Blank namenodes found a filesystem by 0.1.0's rules.
- Direct writes. A datanode makes the same calls for a part as in 0.1.0.
- The overdraft for a silent member, and the second kind of refusal for room. The reserve is 0.1.0's, whole.

## Tests that changed

| test | change |
|---|---|
| `a_lease_whose_recall_is_ignored_is_broken` | Its two workers show a warrant, where they named a user. The assertions are the same. |
| `nobody_acts_for_a_user_whose_name_would_overfill_a_batch` | A scheduler asks, since a worker can no longer name a user at all. |
| The three in `hostile/forged_records.rs` | The administrator writes the large note that the forger copies. A worker did, and now has no rights of its own. The assertions are the same. |
| `refusals_of_changes_fit_in_a_frame` | It also checks that the audit log accounts for every refusal. |
| `keys.rs` | Its second cluster has the first one's addresses, since `user add` now asks whether namenodes are up. |
| `holders_of_a_large_block_take_turns_to_cache_it_in_whatever_order_they_are_named` | Removed with direct writes. |
