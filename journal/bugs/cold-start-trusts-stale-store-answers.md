# A cold start trusted the possible stores' answers from before its fence

**Found by** `TestSimulation`, in seed 7038115, one of about 206,000 further new seeds. It was not shown on real processes, where the fence's timeout of 5 s makes it unlikely.

**Symptom.** **Applied entries were lost.** A voter began a cold start of a group without stores, and found no later log on any possible store. Its fence of the other voter was delayed. Meanwhile the group removed it,
chose its first stores and went on. The remaining voter's disk was then emptied, and accepted the fence. The attempt continued the log without stores.

**Cause.** The stores that a log names are fenced after the voters. Those that it does not name were only asked before, so nothing but the voters' logs could show a later choice of stores, and one had been lost in between.

**Fix.** Each answer names the host's process. Where a cold start relies on the possible stores, it ends if a voter has restarted between the state query and the fence. The next attempt asks them again.

Asking the stores again after the fence is as safe, but adds a round to every first start, and would change the schedule of nearly every recorded seed. With this fix, all 30 mutations still fail in their seeds, and 170,000 further seeds lost nothing.

**Test.** The mutation "a voter may restart between the possible stores' answers and its fence", and its seed in `TestSimulationOfRecordedSeeds`.

**Cost.** One more attempt after such a restart. A coordinator of an earlier release omits the field, so its restart is not noticed.
