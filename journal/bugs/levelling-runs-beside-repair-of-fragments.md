# Unasked rebalancing went on while fragments were being rebuilt

**Showed.** In a scripted test, copies were moved for balance while a coded block waited for its twelfth fragment.

**Cause.** `must_give_way` looked only at fetches of whole copies.

**Fix.** It looks at orders about fragments too.

**Cost.** None.

**Test.** `they_give_way_to_the_rebuilding_of_a_fragment`.

**Found by.** [A trial of leads](../reviews/blocks-leads.md) from independent readings of the code.
