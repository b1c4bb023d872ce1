# A repeated upload evicted a copy beside two free slots

**Found by** the history checker, run by a model: a removal left two of a file's three copies, at a limit of 5.

**Cause.** An upload asks for one free slot for each group that its working holders lack. With all three holders reported as failed, that is
three, and the file had two. The guard against this protected only a file whose readable copies spanned three groups, and one holder was paused.

**Fix.** Every failed holder is read back before a copy is evicted, and those that pass keep their groups (`canReplaceCopy`). A copy goes only if
readable copies in three groups remain, or if the free slots are too few and no working group is lost.

**Tests.** `TestUploadEvictsNoCopyWhileFreeSlotsCanRegainGroups`.

**Cost.** Such an upload gets 503 unless its stalled targets recover; its retry starts without failed holders.
