# The journal

One entry for each decision: the problem, the options with their numbers, the choice, and what went wrong on the way. Each
says what was measured and what was only reasoned. Figures are of the code at that time: where an entry names no commit,
`git blame` gives the one that recorded the figure, soon after it was taken. Many were taken on a busy machine, as their entries say.
The entries on backups, packed rows, catching up by file and direct writes describe code that is in `53304d3` and that [the merge](reunion.md) left out.

| metadata | the question |
|---|---|
| [election](election.md) | How do we go on without a node, if not by a majority vote? |
| [changing-namenodes](changing-namenodes.md) | How are namenodes added and retired while the cluster runs? |
| [a-nights-failover](a-nights-failover.md) | Why did a failover on 500 nodes take 0.7 s, and what do the night's reduces wait for? |
| [shorter-silence](shorter-silence.md) | How is a paused namenode given up in 0.3 s, and no overloaded one? |
| [sick-namenodes](sick-namenodes.md) | How is one sick namenode found in half a second, when a busy disk stalls all of them for longer? |
| [log-and-catch-up](log-and-catch-up.md) | How does a checked protocol survive real disks and long logs? |
| [concurrency-control](concurrency-control.md) | How are transactions serializable with no locks? |
| [fewer-conflicts](fewer-conflicts.md) | How do two `mkdir -p` both commit, and how is a doomed attempt stopped at no cost to commits? |
| [validated-fields](validated-fields.md) | How is a version or a count of links validated, while writers of one file still do not conflict? |
| [removing-a-tree](removing-a-tree.md) | How is every folder's permission checked without visiting every folder? |
| [acls](acls.md) | Where do ACLs lie, so that all that sees a mode sees them, and what does a copy get? |
| [snapshot-rights](snapshot-rights.md) | How does closing a file close it in old snapshots too? |
| [database](database.md) | A B-tree or a merge tree? |
| [packs-of-rows](packs-of-rows.md) | How does a file come to take 210 bytes, in a store that is converted while it serves? |
| [catching-up-by-packs](catching-up-by-packs.md) | How does an empty namenode catch up quickly, without its source growing? |
| [bytes-a-file](bytes-a-file.md) | How does a file come to take 212 bytes of a namenode's disk, and not 566? |
| [frozen-files](frozen-files.md) | How is a store copied quickly while it is written, without making it grow? |
| [hundred-million](hundred-million.md) | What changes at 100 million files? |
| [disk-waits](disk-waits.md) | What does a commit's fsync wait behind, and how does the store keep up? |
| [sessions-and-pins](sessions-and-pins.md) | What shows a transaction open, and keeps its snapshot, with no write to begin it? |
| [client-resume](client-resume.md) | How does an open transaction outlive its coordinator? |
| [open-transactions](open-transactions.md) | How do 6,000 large transactions fit in the coordinator, and what happens past its memory? |
| [lone-calls](lone-calls.md) | Why does one query, or one commit, take so much longer than its work? |
| [metadata-rates](metadata-rates.md) | What limits creates, renames and stats a second? |
| [patch-commits](patch-commits.md) | How does one sequencer keep up with thousands of tasks that patch shared files? |
| [commit-queue](commit-queue.md) | Why did commits queue on 256 machines, with the coordinator a third busy? |
| [side-reads](side-reads.md) | Can another member say where a transaction's bytes are, and does that help? |
| [task-cost](task-cost.md) | What does a task cost the one coordinator, and how was that cut? |
| [fewer-messages](fewer-messages.md) | How does a task call the coordinator once, and an idle node stay nearly silent? |
| [overload](overload.md) | Why did throughput sag at 16 times the load? |
| [admission](admission.md) | How is overload kept from feeding itself, and who goes first? |

| blocks | the question |
|---|---|
| [block-store](block-store.md) | A file for each block, or segments? |
| [tickets](tickets.md) | What can a datanode judge without a clock? |
| [client-uploads](client-uploads.md) | Is that datanode paused, or only busy, even past overload? |
| [sick-datanodes](sick-datanodes.md) | Who can tell a slow datanode from a popular one, and why did a write wait 23 s? |
| [faster-writes](faster-writes.md) | How few fsyncs does a copy need, how does a lone writer fill its link, and can the digest be cheaper? |
| [fewer-passes](fewer-passes.md) | What do a keyed sum, direct writes, pools and spans each spare, and why is there no TLS record layer of our own? |
| [slow-datanodes](slow-datanodes.md) | How is a slow datanode told from a busy one, when all links are full? |
| [streamed-blocks](streamed-blocks.md) | How can a block of 64 MiB leave its writer's memory before it is full, and still survive faults? |
| [erasure-coding](erasure-coding.md) | How do fragments lie on a disk, and when may a block's last copy be deleted? |
| [sending-copies](sending-copies.md) | Does the client send every copy, or do datanodes pass them along? |
| [compression](compression.md) | Which codec, and where? |
| [block-references](block-references.md) | When can nothing reach a block? |
| [reclaim-and-repair](reclaim-and-repair.md) | What do datanodes delete and copy, and on whose word? |
| [maintenance](maintenance.md) | How is a machine rebooted without a repair, and what may rebalancing, scrubbing and `fsck` take? |
| [quick-surveys](quick-surveys.md) | How does `wait-safe` know that every block is spread without looking at each, and what of blocks that are still being written? |
| [many-disks](many-disks.md) | How does one process serve twelve disks that each fail alone? |
| [quick-starts](quick-starts.md) | How does a datanode with a million copies start in seconds on a hard disk? |
| [last-machine](last-machine.md) | Should writes go on when one machine of many is left? |
| [racks](racks.md) | Who says which rack a machine is in, and how do blocks stay in two when racks fill up? |
| [lost-blocks](lost-blocks.md) | How does `status` count lost blocks, and `fsck` name their files? |
| [read-only-disks](read-only-disks.md) | What does a datanode do on a disk that has gone read-only? |
| [block-manager-parts](block-manager-parts.md) | How is the block manager divided, and who owns which state? |
| [top-folder](top-folder.md) | Why does a deployed cluster start with its top folder closed, and how? |
| [snapshot-schedules](snapshot-schedules.md) | Who makes scheduled snapshots, and which go when disks run short? |
| [snapshot-diff](snapshot-diff.md) | How are two snapshots compared without a walk? |
| [snapshots-on-a-mount](snapshots-on-a-mount.md) | How does a mount show snapshots, and never change a file behind the kernel? |
| [metadata-backup](metadata-backup.md) | How is a backup of the metadata restored, without letting the lost history back in? |
| [offsite-backups](offsite-backups.md) | How are the bytes copied off the site, and what does a point cost? |
| [one-backup-at-a-time](one-backup-at-a-time.md) | How do backups take turns at a target? |
| [witnesses](witnesses.md) | How do datanodes notice that the namenodes have been rolled back, without a false alarm? |
| [copysets](copysets.md) | How does a worker write to few datanodes, and what does that cost repair? |
| [taking-a-disk](taking-a-disk.md) | When is it safe to take a disk, and what may an operator be told while the coordinator does not know? |
| [backup](backup.md) | What is in a backup, and how does a restore keep the lost future from coming back? |

| jobs | the question |
|---|---|
| [the-night](the-night.md) | The baseline; then what was slow, in order, and what did not help? |
| [real-programs](real-programs.md) | What does pactfs cost real aligners and callers, and why did the bare night leave cores idle? |
| [waiting-for-a-core](waiting-for-a-core.md) | Why is a seventh of the processors idle during the night, and can priorities fill it? |
| [lending-slots](lending-slots.md) | Where do the troubled night's seconds go, and should a task that waits keep its slot? |
| [cheaper-attempts](cheaper-attempts.md) | What does an attempt cost its worker, and what did bash, sort memory and huge pages each have to do with it? |
| [asking-without-flushing](asking-without-flushing.md) | How does a worker learn that its scratch disk has lost a write, without `syncfs`? |
| [step-reapers](step-reapers.md) | Who owns the processes of an `srun` step, and when are they killed? |
| [long-keys](long-keys.md) | How are keys with a long common start spread over range partitions? |
| [large-buffers](large-buffers.md) | What do large buffers cost a sort, and where does the CPU for writing go? |
| [cost-of-a-hop](cost-of-a-hop.md) | Where does the CPU for reading go, and what does a reader on the same machine save? |
| [cheaper-writes](cheaper-writes.md) | What does each written byte pay, and which copies need the page cache? |
| [cpu-of-a-night](cpu-of-a-night.md) | What is a night's CPU time spent on, and which ways of starting tasks sooner paid? |
| [starting-a-task](starting-a-task.md) | What does a task pay to start, and to call `pactfs`? |
| [courier](courier.md) | Can a task call `pactfs` without starting it? |
| [block-cache](block-cache.md) | Is it worth keeping the blocks to which small reads return? |
| [member-reads](member-reads.md) | How can every name-replica answer a query, and still be strictly serializable? |
| [file-maps](file-maps.md) | How do a patch task's reads need no namenode, and show nothing that was overwritten? |
| [a-patch-tasks-wire](a-patch-tasks-wire.md) | Why did a short read take 17 ms on 500 nodes, and what did the coordinator send so much of? |
| [clones-through-compaction](clones-through-compaction.md) | How are a file and its clones compacted, and still stored once? |
| [hot-files](hot-files.md) | What does a task that patches a file, or scatters small ones, wait for, and which round trips can go? |
| [jobs-exactly-once](jobs-exactly-once.md) | How does a job happen once, whoever dies? |
| [scheduling](scheduling.md) | How are slots kept busy with short tasks, and stragglers found? |
| [packing](packing.md) | How are wide, uneven and long tasks placed? A spare slot, or pausing? |
| [blame](blame.md) | Is that the task's fault or the worker's, and when do retries end? |
| [sick-workers](sick-workers.md) | What does a slow, hung or unplugged machine really cost a night? |
| [slow-workers](slow-workers.md) | Why did a few slow machines set every large job's time, and when does a task wait for a quick one? |
| [silent-workers](silent-workers.md) | Is that worker dead, or only late? |
| [shuffle](shuffle.md) | Maps' output in the filesystem, or on the workers? |
| [cut-links](cut-links.md) | How does the shuffle survive lost links between workers, and need few of them? |
| [sealing](sealing.md) | How do maps count once without committing, and the scheduler do without maps times reduces? |
| [crossing-once](crossing-once.md) | Why did a large sort send its bytes twice, and how does its shuffle begin while maps run? |
| [relays](relays.md) | How few requests and connections can a wide shuffle need? |
| [job-names](job-names.md) | Which job does a name stand for, and when is a published one stale? |
| [waiting-for-own-blocks](waiting-for-own-blocks.md) | Why does a task not wait without limit for the holders of its uncommitted blocks? |
| [rows-that-tasks-read](rows-that-tasks-read.md) | What do "up to date" and resuming rest on, and how does `data` hide a resumed job's own writes? |
| [resuming](resuming.md) | How does a failed job keep its work, and go on without a task committing twice? |
| [job-inputs](job-inputs.md) | How are links in an input treated, and how is a scheduler kept from running out of memory? |
| [ending-a-command](ending-a-command.md) | When has a task's command ended, and why did our tests miss what real pipelines do? |
| [batch-scripts](batch-scripts.md) | How are a million scripts a day stored, started once and fenced? |
| [backfill](backfill.md) | How are workers kept full while wide scripts wait, and how does that compare with Slurm? |
| [polling-scripts](polling-scripts.md) | How does a poll find one user's scripts among millions? |
| [terminals](terminals.md) | How does `srun` reach a shell on a worker, through a failover too? |
| [completed-needs-proof](completed-needs-proof.md) | What must be true before a script is called `COMPLETED`? |
| [long-tasks](long-tasks.md) | How do tasks of hours last through restarts and outages, at no cost to short ones, and what must a job pin? |
| [scripts-on-workers](scripts-on-workers.md) | How does a command get the site path and a named account, and who serves a batch script's mount? |
| [outputs-and-limits](outputs-and-limits.md) | How are a task's files collected safely, and its memory bounded without a cgroup? |
| [jobs-review](jobs-review.md) | What did a second reader find, and are the changed fault tests as strict? |
| [splitting-and-sorting](splitting-and-sorting.md) | Where does a record start, and how are ranges chosen? |
| [cheaper-lines](cheaper-lines.md) | How little CPU can sorting and merging a line take? |

| the whole | the question |
|---|---|
| [one-program](one-program.md) | Can one program be both a server and a quick command? |
| [renovation](renovation.md) | What was removed, moved and renamed so that the layout shows the design, and what did that cost? |
| [mount](mount.md) | How do unmodified programs take part in a transaction? |
| [versioned-mount](versioned-mount.md) | How does a mount use the page cache, when other clients change its files? |
| [merged-stores](merged-stores.md) | What becomes of a store to an outdated version, when nobody can be told? |
| [mount-rules](mount-rules.md) | What may a mount confirm, and what may it show? |
| [locks-and-readers](locks-and-readers.md) | What happens when a lock needs a newer version than a reader beside it has? |
| [mount-speed](mount-speed.md) | How near can the everyday mount come to twice GlusterFS's speed, and still show every commit at once? |
| [folder-leases](folder-leases.md) | How does a mount answer from memory, and still show every commit at once and whole? |
| [file-pins](file-pins.md) | How does an open file keep its version and hear of appends, with no transaction and no polling? |
| [all-users](all-users.md) | How does one mount serve every account, when the kernel shares its caches between them? |
| [posix](posix.md) | What did pjdfstest and fsx ask for, why is one write still refused, and how are FIFOs, extended attributes, holes and a ctime stored? |
| [read-path](read-path.md) | How does a worker fetch a reference once, and what does a task pay to read? |
| [routes](routes.md) | How do all machines read one reference at once? |
| [crowds](crowds.md) | How did a tracker do that, and why did it fail on 500 machines? |
| [slow-machines-and-copies](slow-machines-and-copies.md) | Where do large blocks go when all write at once, and which copy is read when some machines are slow? |
| [long-reads](long-reads.md) | Which copy should a reader ask when disks or links are the limit? |
| [read-regressions](read-regressions.md) | Why did a stream through the mount, and `cat` over TLS, get slower in 0.8.0? |
| [write-behind](write-behind.md) | How is an output uploaded while it is written, when it may yet change or be a temporary file? |
| [python-and-dashboard](python-and-dashboard.md) | How is it reached from Python, and from a browser? |
| [python-without-guesses](python-without-guesses.md) | What can Python promise about `close` and transactions, without patching or guessing? |
| [python-caches](python-caches.md) | How does a write through one of fsspec's caches get the rules of any other file? |
| [python-read-ahead](python-read-ahead.md) | What does reading ahead gain in Python, and why not in a transaction? |
| [snakemake](snakemake.md) | How does an unmodified Snakefile get atomic outputs, when its jobs list the folders that others write in? |
| [site-path](site-path.md) | How does an absolute link mean the same file to commands, mounts and tasks, without changing an old cluster's links? |
| [slurm-commands](slurm-commands.md) | How closely do `sbatch` and the rest follow Slurm, and how fast are they beside it? |
| [spark](spark.md) | How is a Spark job's commit made one transaction, and how does it compare with HDFS? |
| [explaining-a-night](explaining-a-night.md) | How do timelines outlive their scheduler, and where do a whole night's figures come from? |
| [simulator](simulator.md) | What do seeded faults find in the production code, and what do they miss? |
| [quick-loop](quick-loop.md) | How does CI get quicker and steadier, with no test made weaker? |
| [fault-check](fault-check.md) | What did real clients see while nodes failed under load? |
| [blind-spots](blind-spots.md) | Why did the fault check miss what ordinary users met, and what looks for it now? |
| [reviews/changed-fault-tests](reviews/changed-fault-tests.md) | Are the fault tests that changed since `4ea1618` as strict? |
| [reviews/changed-tests](reviews/changed-tests.md) | Is each test that has changed since `e9bd3a6` as strict, file by file? |
| [reviews/changed-tests-0.8.0](reviews/changed-tests-0.8.0.md) | The same for ACLs, leases and "up to date" in 0.8.0 |
| [reviews/changed-tests-0.9.0](reviews/changed-tests-0.9.0.md) | The same for 0.9.0, and which tests that 0.8.0 had weakened are restored |
| [reviews/strict-checks](reviews/strict-checks.md) | Are the checks as strict as the documents, and what caused the unexplained failures? |
| [runs/fault-check](runs/fault-check.md) | What did each long run of the fault check cover, and how long did writes wait? |
| [runs/promise-checks](runs/promise-checks.md) | Which runs lie behind the list of promises, and what did each break? |
| [runs/sixty-four-machines](runs/sixty-four-machines.md) | Do the promises hold when clients on 60 machines are cut off, paused and lose power with the nodes? |
| [runs/performance](runs/performance.md) | What did each run of the benchmarks give, alone and beside the peers? |
| [runs/quiet-machine](runs/quiet-machine.md) | Is 0.4.0 slower than 0.3.0, and how does it stand beside Slurm and GlusterFS on an idle machine? |
| [runs/moving-bytes](runs/moving-bytes.md) | What do moving, coding and repairing a GB cost at the end of 0.4.0, and which aims are missed? |
| [runs/beside-the-peers](runs/beside-the-peers.md) | How does 0.4.0 stand beside Spark, HDFS and earlier versions, under long overload, and with 2,000 nodes? |
| [runs/scale](runs/scale.md) | What did earlier programs do on many machines, in crowds and with large namespaces? |
| [runs/namespace-sizes](runs/namespace-sizes.md) | What do a namenode and a night take at sizes a factor of ten apart? |
| [runs/unsteady-scripts-and-suites](runs/unsteady-scripts-and-suites.md) | Which scripts of open bugs, and which tests of the integrations, could fail now and then? |
| [runs/unsteady-tests](runs/unsteady-tests.md) | Which tests failed now and then, and why? |
| [runs/unsteady-program-tests](runs/unsteady-program-tests.md) | Which races did a reading of the program's tests find? |
| [scale](scale.md) | What gives way as the cluster and the namespace grow? |
| [starved-clients](starved-clients.md) | Why did small crowds fail, and when should a client that has no processor time give up? |
| [thousand-nodes](thousand-nodes.md) | What grows with 1,000 nodes and 24,000 tasks, and what can only separate machines tell? |
| [five-hundred-nodes](five-hundred-nodes.md) | What does the night do on 500 storage nodes now, and what holds it back? |
| [five-hundred-machines](five-hundred-machines.md) | What happens when those nodes each have a machine of their own? |
| [full-size](full-size.md) | Where does the night's time go on 500 storage nodes, with 0.7.0? |
| [full-size-first-changes](full-size-first-changes.md) | And where does it go after streams, fewer calls and leases? |
| [full-size-patches-and-routes](full-size-patches-and-routes.md) | What do 500 nodes wait for after patch rows, the new shuffle and routes? |
| [full-size-slow-machines](full-size-slow-machines.md) | Where does the time go on 500 nodes, once slow machines are given less? |
| [full-size-0.8.0](full-size-0.8.0.md) | Which aims does 0.8.0 meet on 500 nodes, and what stands in the way of the rest? |
| [crowd](crowd.md) | Can a night run on a thousand nodes of one machine, and what do they keep when idle? |
| [proved-revocations](proved-revocations.md) | Whose word brings a revocation back after a rollback or a restore? |
| [security](security.md) | What can a hostile peer do? |
| [revocation](revocation.md) | How is one key shut out of a thousand nodes, and what may a worker do, at almost no cost to a task? |
| [moving-trees](moving-trees.md) | How are trees of any size copied in, out and back, and what did snapshots forget? |
| [healed-cuts](healed-cuts.md) | How is a cut network told from a slow peer, so that work resumes when it heals? |
| [sparse-files](sparse-files.md) | How is a sparse file kept from gaining more extents than a commit can handle? |
| [disk-reserve](disk-reserve.md) | How does a removal still commit when users have filled the namenodes' disks? |
| [folder-totals](folder-totals.md) | How does a folder get a quota and an instant `du`, what does a long listing hold, and what still walks? |
| [quotas-and-audit](quotas-and-audit.md) | How is usage exact without conflicts, and where does an audit log cost the sequencer nothing? |
| [ticket-ranges](ticket-ranges.md) | How is a reader kept from bytes that were overwritten, when chunks are compressed whole? |
| [speed-review](speed-review.md) | What did a second reader find in the work on speed and scale, and are its fault tests as strict? |
| [edges-review](edges-review.md) | What did a second reader find in the mount, the benchmarks and Python? |
| [last-review](last-review.md) | What did a second reader find in the last changes, and are their fault tests as strict? |
| [losses-0.8.0](reviews/losses-0.8.0.md) | Do 0.8.0's cheaper attempts, its rule for "up to date", whole imports and backups behind a proxy hold? |
| [hostile-and-careless-users](reviews/hostile-and-careless-users.md) | What could a hostile user and a careless one still do, once jobs had `data`, `outputs` and `resume`? |
| [security-fixes](reviews/security-fixes.md) | Do the fixes for hostile users hold, and what else could a request cost? |
| [jobs-as-a-new-user](reviews/jobs-as-a-new-user.md) | Does each sentence about jobs hold for a new user, and which test did each known bug leave? |
| [operations](reviews/operations.md) | What goes wrong where backups, revocation, quotas, the audit log, formats and `import` meet? |
| [from-the-documents](reviews/from-the-documents.md) | Can a stranger deploy the package, run a pipeline and follow the runbooks, with only the documents? |
| [mount-and-integrations](reviews/mount-and-integrations.md) | Can the Snakemake executor, the Spark committer or the faster mount give a wrong answer? |
| [night-speed](reviews/night-speed.md) | Did the cache, write-behind, direct writes or the wait for room cost a right answer? |
| [following-the-code](reviews/following-the-code.md) | Can a stranger follow one write and one task through the source, from ARCHITECTURE.md alone? |
| [upgrades](upgrades.md) | How is a cluster upgraded while it works, and rolled back, and what keeps a format from changing? |
| [one-wire](one-wire.md) | Why does 0.8.0 speak to no earlier program, and still write their formats? |
| [blocks-fixes](reviews/blocks-fixes.md) | Do the fixes for spread, probes, rot, ids and slow links hold, and are the tests that they changed as strict? |
| [backups-leads](reviews/backups-leads.md) | Which of the leads about backups and moving data are bugs? |
| [blocks-leads](reviews/blocks-leads.md) | Which of the leads about blocks are bugs? |
| [jobs-fixes](reviews/jobs-fixes.md) | Do the fixes to jobs hold for a careless analyst, and are the tests that they changed as strict? |
| [second-fixes-jobs](reviews/second-fixes-jobs.md) | Do the fixes that came of that review hold, and are the checks that reviewers changed as strict? |
| [second-fixes-workers](reviews/second-fixes-workers.md) | Do the fixes that came of the reviews of workers, jobs, commands and the mount hold, and are the tests that they changed as strict? |
| [staleness-fixes](reviews/staleness-fixes.md) | Is a job called up to date, or resumed, just when what its tasks saw is unchanged? |
| [late-fixes](reviews/late-fixes.md) | Do the fixes that the reviews themselves made hold? |
| [merge](reviews/merge.md) | Did the merge lose a fix of 0.1.0 or weaken a test, and does the upgrade work as the runbook says? |
| [python-and-inputs](reviews/python-and-inputs.md) | Do the Python package, job inputs and `batch` hold with real libraries, real tools and failing nodes? |
| [cluster](reviews/cluster.md) | Do the witnesses, racks and replaced outputs hold on the real programs, and are the tests that they changed as strict? |
| [mount](reviews/mount.md) | Can plain use or ordinary faults make the versioned mount lose data or answer wrongly? |
| [mount-overlapping](reviews/mount-overlapping.md) | Do overlapping calls, `--max-age`, killed mounts, quotas or full disks make the mount lose data or answer wrongly? |
| [live-inode-0.8.0](reviews/live-inode-0.8.0.md) | Can the live node lose a store, tear an append or mislead a reader, and are the tests that it changed as strict? |
| [jobs](reviews/jobs.md) | Can staleness by rows, or a resumed job's `data`, give a wrong answer, and are the tests that they replaced as strict? |
| [resuming-and-replacing](reviews/resuming-and-replacing.md) | Can `job resume`, `--accept`, chains or `replace = true` lose data or answer wrongly, also while nodes fail? |
| [pins-memory-resuming](reviews/pins-memory-resuming.md) | Can a narrowed pin, an evicted transaction or a resumed job's `data` give a wrong answer? |
| [streams-and-restarts](reviews/streams-and-restarts.md) | Do kills, outages, drains or restarts lose a streamed block, or throw away a long task? |
| [batch-scripts, tested](reviews/batch-scripts.md) | Can plain use or faults lose a batch script, run it twice, spoil its output or disclose it? |
| [locks-rollbacks-reads](reviews/locks-rollbacks-reads.md) | Do resumed jobs, locks, rolled-back namenodes or the new ways of reading give a wrong answer? |
| [crowds](reviews/crowds.md) | Can readers that pass a block to one another get wrong bytes, or bytes that their tickets do not name? |
| [routes-0.8.0](reviews/routes-0.8.0.md) | The same for fixed routes. Can they hang or fill memory, and does placement by backlog keep the rules? |
| [bytes-0.8.0](reviews/bytes-0.8.0.md) | Is the keyed sum sound? Can spans, direct writes, excerpts or leaving a slow datanode lose or falsify a byte? |
| [disks](reviews/disks.md) | Can following the runbooks lose coded or copied data, and is any command wrong about safety? |
| [going-back](reviews/going-back.md) | Do the runbooks bring back a file, the namenodes and the whole site, with backups and restores killed at random? |
| [namenodes-and-totals](reviews/namenodes-and-totals.md) | Do live changes of namenodes, catching up and folders' totals stay right under kills and pauses? |
| [testers](reviews/testers.md) | What could independent testers still break, what held, and which leads are left? |
| [promise-verdicts](reviews/promise-verdicts.md) | Which promises were broken in earlier versions, and which were reworded? |
| [growth-and-winners](reviews/growth-and-winners.md) | Does a mount show only whole appends, and does `job logs` name the attempt that committed? |
| [fixes-for-0.5.0](reviews/fixes-for-0.5.0.md) | What did independent tests find in 0.4.0 and in its fixes, and what do those cost the night? |
| [fixes-for-0.6.0](reviews/fixes-for-0.6.0.md) | The same for 0.5.0. |
| [mends-for-0.7.0](reviews/mends-for-0.7.0.md) | What did the last independent tests find, and which fixes were kept with a new bug? |
| [last-fixes-for-0.7.0](reviews/last-fixes-for-0.7.0.md) | The same for the fixes before those. |
| [fixes-for-0.7.0](reviews/fixes-for-0.7.0.md) | The same for 0.6.0. Which claims that no fix is possible were refuted? |
| [weaker-promises](reviews/weaker-promises.md) | Has any promise become weaker since 0.4.0, and does each known issue have its test? |
| [patch-rows-0.8.0](reviews/patch-rows-0.8.0.md) | Do patches, folding, prepared commits and file maps lose an update, hide one from a reader, or show overwritten bytes? |
| [messages-0.8.0](reviews/messages-0.8.0.md) | Do workers' streams, shared sessions and batched planning keep each task exactly once, also across the upgrade? |
| [members-and-isolation-0.8.0](reviews/members-and-isolation-0.8.0.md) | Do members give stale answers, and does a Snakemake rule lose others' writes? |
| [leases-0.8.0](reviews/leases-0.8.0.md) | Do folder leases, shared caches and file pins give a stale answer, leak between users, or free an open file's bytes? |
| [shuffle-0.8.0](reviews/shuffle-0.8.0.md) | Do pushes, saves before the seal and lent slots keep outputs right, and memory and slots bounded? |
| [slow-workers-0.8.0](reviews/slow-workers-0.8.0.md) | Can paces starve a task, are filed reads lost, is a sound job stale, and are the changed tests and planted bugs as strict? |
| [local-disk-0.8.0](reviews/local-disk-0.8.0.md) | Which known losses and wrong answers of Python, Spark and `srun` does a local disk have too? |
| [mount-0.8.0](reviews/mount-0.8.0.md) | Do blind appends, kept listings, deferred creates and shared pages give a wrong answer in silence? |
| [mount-again-0.8.0](reviews/mount-again-0.8.0.md) | Do the last fixes to appends and to outputs' ACLs hold? With leases on, is any answer stale, half a transaction or another user's? |
| [acls-0.8.0](reviews/acls-0.8.0.md) | Does a user whom an ACL refuses reach anything, before or after it is narrowed? Do proved revocations hold? |
| [night-0.8.0](reviews/night-0.8.0.md) | Does relinking a clone endanger its bytes, and do members' maps or excerpts show what they should not? |
| [last-changes-0.8.0](reviews/last-changes-0.8.0.md) | Do the last changes to failovers, prefetching and the fault check hold? |
| [gateway-0.8.0](reviews/gateway-0.8.0.md) | Does somebody who should be refused reach anything through an S3 key, a link or a stolen gateway's file? |
| [connectors-0.8.0](reviews/connectors-0.8.0.md) | Do Python, Snakemake and Spark lose, garble or show anything that a local disk does not? |
| [slurm-0.8.0](reviews/slurm-0.8.0.md) | Do terminals admit only their owner, keep streams whole and commit only whole work? Do backfill, affinity and limits hold? |
| [promises-0.8.0](reviews/promises-0.8.0.md) | Do the promises hold under a thousand faults? |
| [mount-fixes-0.9.0](reviews/mount-fixes-0.9.0.md) | Did the mount's fixes for 0.9.0 break anything that worked? |
| [core-fixes-0.9.0](reviews/core-fixes-0.9.0.md) | The same for snapshots, disks, scratch and a coordinator that is cut off. |
| [rights-fixes-0.9.0](reviews/rights-fixes-0.9.0.md) | The same for owners, ACLs, imports and exports. |
| [operating-fixes-0.9.0](reviews/operating-fixes-0.9.0.md) | The same for restores, the upgrade and the gateway. |
| [steps-fixes-0.9.0](reviews/steps-fixes-0.9.0.md) | The same for `srun`, `salloc` and caps. |
| [connectors-fixes-0.9.0](reviews/connectors-fixes-0.9.0.md) | The same for Python, Snakemake and Spark. |
| [bugs/](bugs) | For each bug that was found in `e9bd3a6` or in its fixes: how did it show, what was done, and what did that cost? |
| [cost-of-fixes](cost-of-fixes.md) | What did those fixes cost in all, in speed, formats and availability? |
| [unreleased-work](unreleased-work.md) | What followed `e9bd3a6` and was set aside, and which of its fixes were carried over? |
| [reunion](reunion.md) | How did that work and the fixes become one tree, and how fast is it beside both? |
| merging: [types and store](merge-lower.md), [namenode](merge-namenode.md), [client](merge-client.md), [jobs](merge-jobs.md), [the program](merge-cli.md) | What was taken from which line, and what tests each hazard? |
| [up-to-date-by-version](up-to-date-by-version.md) | Why is a job judged by versions, and what can pactfs no longer tell? |
| [answers-of-a-proxy](answers-of-a-proxy.md) | How does a backup know that an answer is its target's own, and what mode does a file with an ACL get? |
| [caches-only-read](caches-only-read.md) | Why can nothing be written through fsspec's caches? |
| [whole-updates](whole-updates.md) | How does a second `import` avoid showing an end marker before its files? |
| [spark-without-the-catalog](spark-without-the-catalog.md) | What can Spark be promised, when its catalog cannot join a commit? |
| [untidy-input](untidy-input.md) | Which lists, reads and `batch` lines are read as they were meant, and which are refused? |
| [first-use](first-use.md) | Do our own instructions work, for root and for an ordinary user? |
| [fair-peers](fair-peers.md) | What is a fair comparison with Spark, MapReduce and HDFS? |
| [logs-in-files](logs-in-files.md) | Where is tasks' stderr kept, and what may a job write while the namenodes are full? |
| [identity-stages](identity-stages.md) | Must `cat` be a process, and what else could shorten the night? |
| [live-inode](live-inode.md) | How do writers on several mounts share a file, mappings included, and how do a log's readers keep clear of its appenders? |
| [writing-through-a-mount](writing-through-a-mount.md) | How do slowly written files get coded, how does a transaction write thousands at once, and in what order are locks given? |
| [cold-scripts](cold-scripts.md) | What does a script that imports pandas wait for on a cold worker, and what does it cost the coordinator? |
| [cold-starts](cold-starts.md) | How many round trips in a row does a cold program wait for, and what may be fetched unasked to spare them? |
| [deferred-creates](deferred-creates.md) | How does `tar x` in a transaction make files without waiting for the cluster? |
| [blind-appends](blind-appends.md) | How can `echo >> log` not conflict, when the kernel reads every size? |
| [sqlite-retries](sqlite-retries.md) | How are locks given in order to a program that never waits for one? |
| [shared-pages](shared-pages.md) | How do scripts hold a reference in memory once, and each keep its own fence? |
| [patch-rows](patch-rows.md) | How do scattered writes cost the sequencer one row, what does folding them cost afterwards, and what of a commit is done before the sequencer? |
| [one-stream](one-stream.md) | How does a task come to cost the scheduler one message each way, and an idle worker almost none? |
| [start-and-tail](start-and-tail.md) | What held up the night's first tasks, its reduces and its last tasks, and may a task that waits lend its slot after all? |
| [round-trips-of-a-job](round-trips-of-a-job.md) | Where did planning and publishing wait a round trip for each item? |
| [empty-slots](empty-slots.md) | Why did slots stand empty, how do routes reach 500 workers, and when is a slow machine's task duplicated? |
| [grouping-files](grouping-files.md) | How do many small files share one map? |
| [queues](queues.md) | How do priorities, preemption and GPUs fit the scheduler, and what do they cost it? |
| [finishing-a-failed-night](finishing-a-failed-night.md) | Where do whole logs go, how are failed maps skipped, and what leads from a file to its task? |
| [gateway](gateway.md) | How does a gateway act for users with no rights of its own, and how do objects fit files? |
| [refused-work](refused-work.md) | What was taken up of the work that followed 0.8.0, and why had it failed? |
| [gateway-rules](gateway-rules.md) | How does the gateway do what a request says, write only its key, and list all or fail? |
| [one-node-for-a-mount](one-node-for-a-mount.md) | How does a mount stay a local disk until another client changes a file? |
| [waits](waits.md) | What may a commit hold while it waits, and how does upkeep do without a silent peer? |
| [closed-copies](closed-copies.md) | How is a copy kept from being more open than its original? |
| [undone-commits](undone-commits.md) | What stops a client whose commits a restore has undone? |
| [one-srun](one-srun.md) | How does a step from a login node become one of a script's, and who gives its exit code? |
| [caps](caps.md) | How does wide work get its turn at a queue's cap? |
