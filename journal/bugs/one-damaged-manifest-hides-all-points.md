# One damaged manifest kept `backup list` from showing any point

**Showed.** With one file in `points/` cut short, `backup list` printed nothing, though the other points could be restored.

**Cause.** The first error ended the listing.

**Fix.** It lists the points that it can read, and then names the others and exits 1.

**Cost.** None.

**Test.** `a_damaged_manifest_hides_no_other_point`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
