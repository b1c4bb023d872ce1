# An interrupted move deleted a file's last name

**Found by** a model tester. `mv -r` was interrupted while its gateway was suspended, or while a proxy held its retries. 15 s later the user removed the new names. When the fault ended, the old names went too.

**Cause.** The source's delete took a new fence and deadline, however old the copy was. A retry got the copy's result from the idempotency record, and only deleted.

**Fix.** Once the delete has its deadline, the gateway reads the destination, and keeps the source unless that has its content. So the delete follows a sighting of the destination by at most the command's 5 s.

That did not suffice. A second model tester let the proxy deliver between the user's listing and the removal of the new names, and lost 2 and 7 of 600 files. Nothing bounded a request's age. The version of a move's source now expires after 9 s, and the delete checks it once it has its deadline.

**Tests.** `TestMoveKeepsSourceOfRemovedDestination`, `TestHeldMoveExpires`, `TestMoveThatExpiresAfterItsCopyKeepsSource`, `TestRecentVersionExpires`, `TestRenewalsNeverEndTheVersionCheck`.

**Cost.** Two more catalog reads for each move. A move that overlaps a change of its destination can get 409. Before catalog version 3 the delete has no deadline. The guide's waiting time is 15 s instead of 10, and a difference between the gateways' clocks adds up to 9 s. A move whose attempts each take over 9 s fails after 16 renewals, and keeps its source. Programs that send no `Holdfast-Replaces` have no such bound.
