# Nothing found a leaving coordinator whose replacement had died

**Found by** a model tester, who killed `NEW` during `coordinators replace` of a sole coordinator.

**Symptom.** `OLD` still led every group, but `backup`, a restarted gateway and the command that would undo the change found no member.

**Cause.** The change removes `OLD` from the directory's coordinators and intended voters at once, and clients searched only those two lists.

**Fix.** `Directory.ListCoordinators` includes the coordinators that are not released yet. Clients use it to find leaders, watch the directory and confirm it.

**Test.** `TestLeavingCoordinatorIsFoundWhileItsReplacementIsDown`. **Cost.** None.
