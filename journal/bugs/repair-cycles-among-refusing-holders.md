# A last copy's repair cycled among holders that refused it

**Found by** a new seed of the shard simulation.

**How it showed.** Eight holders had lost a file and refused writes, and its source was slow. After 35 minutes the repair had not reached the one suitable peer.

**Cause.** The delay of a failed destination outlasted one attempt at each other failed one. So each cycle tried one further holder, and the time grew with the square of their number.

**Fix.** The delay also covers the holders that have not failed yet.

**Tests.** Seed 200018 of `TestRandomFaultsKeepPromisesAndConvergeWithRestartsAndFailingHolders`, which failed in 5 of 6 runs.

**Cost.** With several holders that lack a file, a failed one is tried again later.
