# `/x/` and `/x` had different drafts

**Showed.** An import to `/x/` stopped. Its rerun to `/x` began again, and the first draft stayed.

**Cause.** The draft's name was a hash of the path as typed. A path through a link had the same effect.

**Fix.** It is a hash of the last name alone. A draft under the older name, for the path with no final slash, is still taken up.

**Cost.** One request.

**Test.** `an_import_finds_its_draft_however_the_destination_is_spelt`.

**Found by.** An independent test of the operator's tools.
