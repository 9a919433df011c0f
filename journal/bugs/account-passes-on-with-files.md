# An account passed on with the files that it had left elsewhere

**Showed.** A task left a file of mode 600 in a folder of the site's that anybody may write to. Its cluster went, and a user of a new cluster with the same range of one id read it. An independent review found it.

**Cause.** [An earlier fix](task-accounts-are-used-up.md) let an id pass on once nothing of its was left in the machine's usual shared folders. Nothing looked anywhere else.

**Fix.** That fix is undone, since a leak is worse than the refusal that it cured: no id passes on by itself. No search could make it safe, as it would miss a disk that is not mounted just then.
The refusal now points to a new runbook, by which an operator frees ids.

**Test.** `an_account_passes_on_only_when_the_operator_frees_it`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It failed without the fix, and the open bug's script exits 0 with it.
It replaces three tests of when an id may pass on. Two of those wanted a refusal in one case each, and this one wants it in the case that they allowed.

**Cost.** Availability. Once a machine's range is used up, new users' jobs wait until an operator acts. The default range has 1,000 ids. A script that makes a new cluster with the same ten ids each time
stops working after five or ten runs on one machine, until those ids are freed.

**Attempt to break it.** An independent review could get no id to pass on by itself: not while its cluster had a worker, nor with a process, a key or nothing left. Following the runbook,
it found that [a freed id brought leftovers, and could have two owners](freed-account-brings-leftovers.md), which is fixed. It also met the cost: a reproduction with a fixed range of ten ids could not tell until those were freed.
The one test was [weaker than the three](../reviews/security-fixes.md#a-third-review-what-is-new-since-4b73d99), and their refusals have been restored. A race in it has been mended too.

**Found by.** An independent review; see [second-fixes-workers](../reviews/second-fixes-workers.md).
