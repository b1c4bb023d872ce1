# A refill waited for a gateway that had just been removed

**Found by** a model tester, on real processes.

**Symptom.** Within seconds of `gateways remove`, the coordinators were killed and the log stores emptied. `log-stores refill` then waited for the removed gateway without end.

**Cause.** A cold start awaits the gateways of the applied directory. Applies were not synced, so after the crash the removal was only in the log, which cannot be applied without a store.

**Fix.** A replica syncs the apply of a command that changes the gateways, as it does for a change of its members.

**Cost.** One sync for each such change. A coordinator that had not yet applied the removal still awaits the gateway if it leads the cold start; `log-stores remove --confirm-destroyed` ends that wait.

**Test.** `TestRefillAwaitsNoRemovedGateway`.
