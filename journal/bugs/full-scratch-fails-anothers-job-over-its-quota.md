# One task's full disk fails another user's job on its quota (open)

**Showed.** New: the program from before maps' output gave way passes. It takes no fault. Alice's maps print more than her quota, which is fine, since that lies on the workers. One task of Bob's meets a full scratch disk. A minute later her maps' output is given up, though its holder still serves it, and her job fails for good on her quota.

**Cause.** crates/jobs/shuffle/src/store.rs, `give_way_to_tasks`, asks for the saving as a detour does, and for as long as it takes. The scheduler strikes off a holder that has found no room for six detours. It also leaves new runs less of the disk, though none gave way.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/full-scratch-fails-anothers-job-over-its-quota), which is expected to fail.

**Found by.** An independent test of the fixes to the core.
