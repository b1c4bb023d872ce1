# Many deletes in one volume kept `recover` from finishing

**Found by** a model tester, who deleted and uploaded 200 files 270,000 times while one holder was offline.

**Symptom.** After a restore, `recover` skipped every holder of that volume and exited with 8.

**Cause.** Content returns to its volume while a holder has yet to remove it, and each delete leaves a MAC there. `recover` refused a listing of more than 262,144 entries.

**Fix.** Each valid MAC of a file that the peer lists raises its limit by two entries, for the MAC and a mark. A peer cannot invent one, so a false listing is still bounded.

**Test.** `TestListingLimitExcludesOnlyValidMACs`.

**Cost.** The MACs stay, at 128 bytes for each delete on each holder, as for deletes of distinct files. The memory of `recover` grows with them.
