A search found the same gap in conditional changes, parts, aborts, the other changes of a bucket, and a delete by hash.

**Fix.** A change that may undo one from its client's silence first probes that client.

- **Names, parts and multipart uploads.** The change carries the start of the silence. The shard compares it with the latest operation time of the keys that its fence covers, which
  deletes set too. It refuses the attempt if the condition holds and the change would have an effect. The gateway then probes, and sends the next attempt.
- **Buckets, and a delete by hash that names no version.** These have no such time and are normally quick, so the gateway probes after any silence, once it has read what they replace.

A second model tester showed that a change which had passed one probe was never checked again, so a later attempt replaced a put that followed the client's power loss. The silence now starts again 250 ms after a probe
(`TestChangeThatPassedProbeKeepsLaterUpload`). Starting it at the last acknowledgement, up to 2 s earlier, would refuse every slow change of a busy key, so a write that begins in that interval is not covered.

That tester also found a regression: two overlapping deletes of one bucket each wrote a new version during the other's probe, until both got 503. A delete now finishes the version that it finds
(`TestOverlappingBucketDeletesShareOneVersion`). A third tester showed that after a restore the shards can disagree about that version, so that no delete succeeded. A delete tries each version only once
(`TestBucketDeleteReplacesVersionThatShardsDisagreeOn`).

**Rejected.** A probe after any silence for every change would refuse each upload that takes over 9 s to reach its peers.

**Tests.** `TestCopyOfSilentClientKeepsLaterDelete`, `TestSelfCopyOfSilentClientKeepsLaterMetadata`, `TestBucketDeleteOfSilentClientKeepsLaterUpload` and
`TestDeleteByHashOfSilentClientKeepsLaterUpload` each fail without the fix. `TestChangeOfSilentClientUndoesNoLaterChange` has the shard's cases. The test of a copy onto itself failed once on a loaded
machine: its client acknowledged the response's keepalive spaces, and so was not silent. It now starts again in that case.

**Cost.** A change of a bucket, or such a delete by hash, that has lasted over 250 ms takes twice as long plus a second, and gets 503 after 9 s. Creating a deleted bucket that had settings therefore takes
5.4 s instead of 2.2 s. A slow change of a name pays the same after a concurrent delete, or if a gateway whose clock is ahead has changed the key. Above a round trip of 125 ms, every such delete by hash is probed: 1.9 s instead of 0.6 s at 140 ms. Messages gain one field and one status, and `RecentChange` one field.

**Uploads.** An upload by hash had no such check, and revived a file that was deleted in its client's silence. The file's shard now records the time of each delete by hash, also of an absent file.
It refuses the intent and the commit of any upload whose silence began earlier, and the gateway probes as above. `TestUploadByHashOfSilentClientKeepsLaterDelete` fails without the fix.
`TestUploadByHashOfWaitingClientFollowsDelete` has a client that passes the probe, and `TestCommitOfSilentClientKeepsLaterDeleteByHash` the shard's cases. Such an upload gets 503 after 9 s of silence.

**A pause of hours.** A shard forgets a delete or a part after one to two hours, so a longer pause could undo one. That takes a pause of the whole host: a running kernel's keepalives closed a socket whose client dropped every packet within 3 minutes.

- `CheckClient`, which precedes every change, fails after 20 minutes without data or an acknowledgement (`TestCheckClientRefusesUnresponsiveClient`). In one run of 21 minutes, a socket without keepalives was refused, and an idle and a streaming client passed.
- A shard assumes a delete if an upload's silence began before its records (`TestCommitAfterHoursOfSilenceKeepsLaterDelete`, which fails without that). Alone, this would refuse every upload that needs hours to reach its peers, so the first rule lets a gateway report at most 45 minutes of silence (`TestSilenceOfLongUploadIsUnderOneHour`).

No paused host was tested. The kernel measures the silence, so by the code a pause that stops its clock within 250 ms of a request escapes every rule here.
