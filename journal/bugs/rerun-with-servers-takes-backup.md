# A repeated accepted loss with `--only-from servers` took the backup's state

**Found by** a model tester, on real processes.

**Symptom.** A run with `--only-from backup` committed on one of three coordinators. A second run with `--only-from servers` took that one's state, erased the others' later histories, and exited with 0.

**Cause.** The abandoned epoch's replica counted as a server's history, and its accepted loss as having replaced the others.

**Fix.** A run that abandons an epoch with `servers` is refused if a group has histories from both sides of an accepted loss, unless it names a server that has the group.

**Test.** `TestChoiceOfAnyServerAfterPartialCommitIsRefused`.

**Cost.** The operator must name a server even if the abandoned history contains the others.
