# Slow downlinks stalled other uploads, and stored nothing

**Found by** a model tester of the core, without any fault.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After about 64 videos, uploads took 22 to 122 s while the fast holders were idle. | A part took one of the gateway's shared buffers, and then waited for its slow peer's window. | It takes the window first. | `TestBackgroundWritesToASlowPeerDelayNoUpload` |
| A peer with 3 Mbit/s received 240 MB, and stored 3 of 24 photos. | A file's next part queued behind every other file's. After 2 minutes the peer discarded the earlier parts. | A begun file that has waited a minute goes first, so no more files begin than the downlink can keep alive. | `TestBackloggedPeerReceivesAPartOfEveryBegunFileInTime` |
| Large uploads to downlinks of 800 kbit/s were all refused. | Up to four parts share the downlink, and each had 30 s. | The timeout covers the whole window: 2 minutes. | `TestUploadReachesPeersWithSlowDownlinks` |

Always preferring begun files was rejected, because two videos would then keep every photo from that peer. So was a limit on the files in progress, for the same reason.

**Cost.** With over a minute of backlog, new files wait for the begun ones. 128 slow peers can still hold all buffers, each for the time of one part.
An upload that has no replacement for a holder with a stalled disk is refused after 2 minutes instead of 30 s. A downlink below 280 kbit/s can still time out.
