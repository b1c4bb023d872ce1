# A takedown at a gateway of the fourth release ended as lifted

**Found by** a model reviewer, from the field that [an unreleased fix](inherited-takedown.md) had added to `TestTakedownRemovesUnrecordedCopies`.

**How it showed.** In the leader's simulation, at catalog version 5 and after any earlier loss, a new takedown without `is_requested` was lifted at once if the file was uploaded since that loss. One of an unrecorded file left its copies.

**Cause.** The catalog's version rises before the gateways are upgraded, and those never send that field. The shard took their requests for takedowns from before the loss.

**Fix.** The leader sets the field for a blocking state with a deadline, which only a client's request has. It had applied that rule only below version 5.

**Cost.** None.

**Test.** `TestTakedownAtEarlierGatewayAfterLossRemovesCopies` fails for both files without the fix. No real gateway of that release has run against it.
