# A test of the checker's search depended on the machine's load

**Found by** a model that ran the tests with the race detector at a load average of 250. `TestStaleReadAfterManyConcurrentAccessesIsDecided` reached its timeout of one minute in seed 4.

**Cause.** The test bounded the search's work by its duration. All ten seeds take 16 s with the race detector on an idle machine, and the largest search makes 5.6 million allocations.

**Fix.** The test allows 10 million allocations, which is less work than a minute on an idle machine. The seeds, histories and expected results are unchanged.
