# A restarted gateway made other gateways' reads late

**Found by** a model's run of `holdfast-lab sites`.

**Symptom.** About a second after each return of a site's restarted servers, 14 to 53 of 1,000 reads a second took 1.0 to 1.5 s. The balancer had not yet sent the restarted gateways anything.

**Cause.** A gateway owns its blocks as soon as it answers. Until it had loaded a shard's tombstones, it held the other gateways' requests for those blocks for up to a second.

**Fix.** It refuses them at once, and the asking gateway fetches from the holders.

**Cost.** The holders serve those blocks for that time, even if the owner has them on disk.

**Test.** `TestUnconfirmedOwnerDelaysNoRead` waited 1 s without the fix. The [runs](../sites.md#measurements) have the effect.
