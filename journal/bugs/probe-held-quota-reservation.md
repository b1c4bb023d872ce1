# A probe of one client stalled all writes of a bucket with a quota

**Found by** a model tester, in the unreleased fix for [silent clients](silent-client-undid-prompt-upload.md).

**How it showed.** Eight clients put and deleted four keys of a bucket whose quota had no room for credits. A put of another key took up to 16.5 s, and some writes got 503 for a silence that the gateway had caused.

**Cause.** An overtaken write kept its quota reservation while it probed its client for a second or more. The bucket's later writes waited for that reservation, which prolonged their own silences, and so their probes: 1, 2, 4 and 8 s.

**Fix.** A write releases its reservation before a probe, and is admitted again after it. Its shard has refused every earlier attempt by then, so nothing that the reservation stood for can still take effect.

**Test.** `TestProbeOfClientDelaysNoOtherWriteUnderQuota` fails without the fix.

**Cost.** A probed write reads the usage once more, and gets 403 if other writes have filled the quota meanwhile.
