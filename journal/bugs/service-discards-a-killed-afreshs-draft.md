# The service discards what a killed `--afresh` had sent (open)

**Showed.** With `create --every` running, as the manual allows, the next `--afresh` begins from nothing.

**Cause.** The catalog holds one draft, and a run that builds on a point drops one that does not.

**Tried, and undone.** The service left such a draft in the catalog. A draft that filled the target, or had an unreadable pack, then stopped the service for good, which is worse. The service also saved no draft of its own meanwhile.
Having it finish the run afresh would stop it in the same way. A fix needs a second draft in the catalog, which gives way when room is short.

**Test.** [A script](../../bugs/open/service-discards-a-killed-afreshs-draft).

**Found by.** An independent test of the operator's tools.
