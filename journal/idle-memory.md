# An idle peer's memory

**Problem.** The target is 10 MiB, and an idle peer had 33 MiB resident.
