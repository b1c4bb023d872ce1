# A delete by hash took effect, but answered 503 until the recovery had ended

**Found by** a model tester. Between an accepted loss and `recover --finish`, the delete of a file that had only retained versions purged them, and then got 503 at every attempt.

**Cause.** The purge of the last version removes the file's record. The delete's last step looked the file up, and the leader refuses to call a file absent while the catalog may lack files.

**Fix.** The lookup of a delete that is already decided accepts that absence. The delete is then recorded, and confirmed by the gateways.
The delete of a hash that has no record still gets 503 until the recovery ends, and changes nothing.
So did the retry of a delete whose gateway crashed between the purge and that step. The removal of the last reference therefore records the delete by hash itself, if one has been decided and no upload has followed it.

**Cost.** One field in the protocol, which an earlier coordinator ignores.

**Test.** `TestDeleteByHashOfRetainedVersionSucceedsBeforeRecoveryEnds`. `TestRetryOfInterruptedDeleteByHashSucceedsBeforeRecoveryEnds` covers the retry, and fails without its fix. It sends the decision and the purge itself, and kills no gateway.
