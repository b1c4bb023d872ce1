# A move deleted its source after its destination was purged

**Found by** reading: it was what remained of [a late change](late-change.md). `TestMoveKeepsContentWhoseDestinationIsPurgedLate` reproduces it by holding the delete of the source, which has a deadline of 5 s.

**Symptom.** The content had neither a name nor a version.

**Cause.** The gateway checked the destination, and then sent a delete without retention to another shard.

**Fix.** The delete retains the source. The gateway gives that version up only if it finds the copy afterwards, as an object or a version. Whoever removes the copy after that has not seen the source since its delete.

**Cost.** That of the [history record](undo-did-not-undo.md). A gateway that fails between the two commands leaves the version, as `cp` and `rm` would.

In a bucket without retention the version lasts an hour, and is kept only if the client has left or is silent, because a regular delete of the destination leaves no trace there.

## The guard's margin

The guard against a [silent client](silent-client-unguarded-changes.md) misses a write that begins within 250 ms of the request's last byte. Within that time a client must lose its connection unnoticed, give up, and write again.
A margin of zero would probe for every overlap of two writers of a key, which takes over a second, and the probe has the same gap after its own acknowledgement. No observation shows that a client is still waiting at the moment of a commit, so a smaller margin
narrows the gap and cannot close it. `Holdfast-Replaces` does close it, and the replaced object stays retained for other clients. A pause that stops the kernel's clock is equally invisible to the gateway.
