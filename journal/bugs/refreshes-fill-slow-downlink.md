# Repeated parts filled a slow downlink

**Found by** a model tester, with a peer at 1 Mbit/s that was owed 16 photos.

**Symptom.** After 60 MB had been sent, none of the files of 3 MB had arrived.

**Cause.** A gateway [repeats a part](slow-sources.md) for each partial write that has waited 40 s. Waiting parts took turns at random, so every file was begun, and the repetitions used the link.
[One part at a time](slow-peers-fill-copy-buffers.md) for slow destinations probably made that worse.

**Fix.** A slow destination gets one file of each size class at a time, and the smallest class first.
With one file in all, a second model tester saw a photo's repair wait nine minutes for an unrelated video. Merely admitting the photo failed too: the video's workers won every race for the link.

**What remains.** Each gateway applies the rule by itself, and a link that needs over 40 s for a part still gets repetitions.

**Tests.** `TestSlowDestinationGetsNoRepeatedParts` and `TestSlowDestinationGetsPhotoBesideVideo`.

**Cost.** On a slow downlink, a file waits for all smaller ones, and for the whole of an earlier one of up to twice its size.
