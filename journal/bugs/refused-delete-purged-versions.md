# A refused delete by hash had purged versions

**Found by** two model testers, of the clients and of histories.

**Symptom.** A delete by hash answered 409, and the content's retained versions were gone. With an upload of the same content within 30 ms, 194 of 382 refusals did that.

**Cause.** The gateway compared two counts that it had read at different times, purged the versions, and only then asked the file's shard, which could still refuse.

**Fix.** The file's shard decides first, on condition that its references are unchanged since the gateway found them all to be versions. Nothing refuses the delete afterwards. The shard defers
undeletes and copies of those versions until the delete ends, and an upload counts as following it. S3's removal of a delete marker, which revives a version without the file's shard, now holds a reference meanwhile.
The request has one version for `Holdfast-Replaces`, so it gets no second 428 after the purge. A file with names is refused at once, however often they change.

**Rejected.** Deleting the file with the decision would leave versions without a file after a crash. Recording the request key with the decision would answer 204 to the retry of an unfinished purge.

**Tests.** `TestDeleteByHashThatRacesWithNewNameIsAtomic`, and `TestBegunDeleteDefersReferencesAndYieldsToUpload` for the shard's cases.

**Cost.** One more commit, and the versions' references in the gateway's memory. Two more commits for S3's removal of a key's latest entry. A delete that fails with 503 may have purged some versions, and defers undeletes of
that content for a minute; its retry decides again, so it gets 409 if the content has a name by then. Below catalog version 5, the delete of a file with versions gets 503.
