# The site path

**Problem.** Virtual environments, CRAM headers and engines' staged inputs all record absolute paths as the login node sees them, such as `/pactfs/ref/hg38.fa`. To a command or
a job's planner, a link with that target meant the filesystem's own `/pactfs/ref/hg38.fa`, which does not exist.

**Rule.** The resolver drops the site path from the start of a link's target. It goes by the text alone, so no folder can redirect a link. `link_destination` is that rule, and the three
places that walk links outside the namenode call it too: the planner, a resumed job's `data`, and Python's `_real_path`.

## Where it is kept

| option | why not |
|---|---|
| In each node's file | Namenodes could disagree, and a transaction that is replayed at another would resolve differently. |
| As a link `/pactfs -> /` in the filesystem | It needs no code, but every listing and export shows it, and a site path under `/mnt` or `/data` collides with real folders. |
| As the note of `/` | Whoever may write to the top folder may write its note, and in older clusters that is everybody. |
| **In a row of its own, with history** | Chosen. It is validated like any read, and a snapshot's links keep their meaning. It costs one more row for each absolute link that is followed. |

Clients read and set it as the note of `/.pactfs/site`, where nothing is stored. A new operation would have been plainer, but a namenode of 0.3.0 hangs up on a request that it cannot
decode. A new field of `Stat` would not have reached a process that has joined a transaction, since that socket encodes in format 1.

An upgraded cluster has no site path until it is given one. `admin set-site-path` refuses a path that the filesystem itself has, since links to it would change their meaning. `--force` overrides that.

## Mounts that lie elsewhere

The kernel follows an absolute link by itself. Under `pactfs run --mount` on a login node, a write through a link to `/pactfs/x` would thus have gone to the everyday mount, outside the
transaction. FUSE cannot tell following a link from `readlink`, so such a mount shows the target as `MOUNT/././x`. A link that is made with that spelling is stored with the site path, so `cp -a` copies it faithfully.

## Left open

- `readlink` on such a mount does not give the stored text, so `rsync` from it to another disk copies the rewritten target. Use the mount at the site path, or `export`.
- A job that met a link is [stale once the site path changes](bugs/new-site-path-leaves-jobs-up-to-date.md), whether or not that link began with it.

## Links that climb out

On a login mount the kernel takes `/pactfs/../x` to the machine's `/x`. The resolver kept `..` at the top, so commands and `data` gave the filesystem's `/x`. They cannot agree, since a command sees no machine's files.
So from such a link on, the resolver refuses `..` at the top. `data`, and a mount that lies elsewhere, show the target behind a name that never exists. They go by its text, and miss a climb that passes through a second link.

`a_site_path_that_the_machine_lacks_is_shown_to_tasks_and_not_made` asserted the old rule, and now asserts that the link leads nowhere. `a_link_that_climbs_above_the_site_path_never_leads_to_another_file` is new.

A relative link with too many `..` still stays at the top for commands and leaves a mount, as in earlier releases.
