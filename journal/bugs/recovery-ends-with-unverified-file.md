# A recovery ended although a file was not verified

**Found by** a model tester of the operator's tools, with real processes.

**Symptom.** The holders of a forgotten file switched off while `recover` read it back. The run reported `unverified_files`, but no awaited peer, and the acknowledged file answered 404.

**Cause.** `recover` counted a peer as inventoried once it had listed its volumes, or if it was online at the end of the run.

**Fix.** A peer stays awaited if a listing did not reach it, or if it lists an unknown file that was not verified. Only its own answer ends that: an error for a listing, or wrong or missing bytes for a read.

**Test.** `TestRecoveryAwaitsHoldersThatLeaveDuringVerification` in `internal/e2e/recovery`.

**Costs.** An unverified file is read once more from each peer that lists it. A connected peer that never answers that read keeps absent hashes at 503 until it is revoked and has expired. `recover` logs its ID.
