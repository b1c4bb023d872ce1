# Repeated uploads got 503 after a holder's disk was writable again

**Found by** a model tester of earlier fixes. With three peers, an upload failed on a read-only holder. After a remount, uploads of that file got 503 for 19 and 26 s more.
It was a regression of the [replacement of read-only holders](read-only-holder-refused-uploads.md).

**Cause.** The leader omitted the holder until it had delivered the mark, after a backoff. The peer also probed its disk only every 30 s.

**Fix.** The leader uses a holder again once it reports that it accepts writes, if it accepted none at the failure. A peer probes a read-only disk at every health check, at most every 2 s.

**Tests.** `TestUploadUsesHolderThatAcceptsWritesAgain` and `TestNextProbeFindsWritableDisk`.

**Failed attempt.** With the leader's change alone, the tester's script still had 26 s of refusals.

**Cost.** One refused write every 2 s on a read-only disk. A holder that still reported `accepting` at the failure stays omitted until it has the mark.
