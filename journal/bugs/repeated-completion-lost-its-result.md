# A repeated completion got 404 although it had succeeded

**Found by** [the simulation of names](../name-simulation.md), in 1 of 8,000 seeds of the scenario `faults`. A `CompleteMultipartUpload` succeeded, and its repetition with the same idempotency key got `NoSuchUpload`.

**Cause.** The repetition read the object, and then confirmed its copies. A takedown had deleted the file in between, but not yet the name. That path returned its refusal without looking for the request's recorded result.

**Fix.** It looks, as every other refusal does.

**Test.** The scenario `completions`. `TestPlantedBugs` removes the fix, and requires a violation.
