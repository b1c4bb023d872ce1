# Commands on a stopped peer ignored the copy of its identity

**Found by** a model tester that read [the fix](lost-identity-counts-twice.md) which added that copy.

**Symptom.** Without `identity.json`, `peer status`, `peer set` and `peer leave` said that a stopped peer's directory has no identity, although a start would restore it.

**Cause and fix.** They read only `identity.json`. They now read the identity as a start does.

**Test.** `TestStoppedPeerWithLostIdentityFileHasItsStatus`.
