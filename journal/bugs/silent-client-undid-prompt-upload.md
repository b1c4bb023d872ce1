# A silent client's change undid an upload that began within 250 ms

**Found by** a model reviewer of [the rule for silent clients](late-change.md). A delete waited in a paused gateway, its client lost the connection unnoticed, and an upload of the key began at once at another gateway. The delete then removed that upload.

**Cause.** A silence began only 250 ms after the client's last byte, to spare concurrent writers of one key the probe.

**Fix.** For the changes that the shard compares by time, it begins after 10 ms, the longest tick of the kernel's clock. `TestChangeOfSilentClientKeepsPromptUpload` fails without that.

**Cost.** A change that another of its key has overtaken takes a second more. On loopback, `TestConcurrentPutsOfOneKeyAllSucceed` took 2.8 to 2.9 s instead of 1.4 to 1.6 s, in three runs each.
Every upload of over 10 ms has the shard read its records of deletes by hash.

**Why a margin remains.** The gateway knows the arrival of a waiting request only to one tick, and the other change's start only by another gateway's clock. An upload that began within a tick after the request therefore looks like one that
began, and ended, within a tick before it. Protecting the first means a probe of a second for the second, which is every quick sequence of changes of one key. No client gives up on a request within 10 ms.
`TestChangeOfSilentClientKeepsImmediateUpload` stays an expected failure.

The margin is still 250 ms where a shorter one would probe or refuse without an end: after a passed probe, behind a [proxy](cancelled-upload-behind-proxy.md), and for a change of a bucket or a delete by hash, which are probed after any silence.
