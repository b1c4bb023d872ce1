# Repeated parts filled a slow downlink

**Found by** a model tester, with a peer at 1 Mbit/s that was owed 16 photos.

**Symptom.** After 60 MB had been sent, none of the files of 3 MB had arrived.

**Cause.** A gateway [repeats a part](bug-slow-sources.md) for each partial write that has waited 40 s. Waiting parts took turns at random, so every file was begun, and the repetitions used the link.
[One part at a time](bug-slow-peers-fill-copy-buffers.md) for slow destinations probably made that worse.

**Fix.** A slow destination begins no file of several parts while a part of a begun one waits for it.

**What remains.** Each gateway applies the rule by itself, and a link that needs over 40 s for a part still gets repetitions.

**Test.** `TestSlowDestinationGetsNoRepeatedParts`.

**Cost.** On a slow downlink, files above 1 MiB wait for the whole of an earlier one.
