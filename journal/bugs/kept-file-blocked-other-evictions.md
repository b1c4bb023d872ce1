# One kept file exempted its holder from the eviction of others

**Found by** the random fault simulation with five files and more deletes, departures and returns, in two of 1,200 runs. The ordinary workload had not shown it in over 3,000, nor with the limit's timeout cut from 10 s to 4 s.

**Symptom.** Two returning dead generations of a file stayed over the limit.

**Causes.** When the guard kept one file's bytes, the eviction took that peer for unresponsive, and evicted none of its other files. In the second run, a peer listed a later dead generation
than it had, so the proof of its bytes named the wrong one.

**Fix.** A peer whose request only the guard refused can lose its other slots, and gets a request for them before any further slot is evicted. A listed dead generation counts only once the peer has proved it.

**Tests.** `TestHolderThatKeepsOneFileLosesSurplusOfAnother` and `TestFalseDeadGenerationHidesNoTrueOne`.

**Cost.** One call for each dead generation that is read back.
