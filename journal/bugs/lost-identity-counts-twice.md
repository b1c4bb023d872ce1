# Packs that got another peer ID counted twice

**Found by** two model testers. A peer lost `identity.json` and was given an invitation with another name. The catalog then had its copies under both IDs, and at the copy limit
evicted the real ones in favour of their own departed record. An expelled peer whose new invitation changed its ID could not start at all, so its copies were unusable.

**Cause.** Only `identity.json` said whose the packs were, and the cluster could not be told that two IDs are one disk.

**Fix.** The identity has a copy in `packs/`, from which a lost file is restored. Packs of an unknown or another peer are refused. A peer whose ID changes keeps its key, and
presents its former certificate. The leader reads its copies back, forgets the former holder, and records the new one.

**Rejected.** Keeping the former ID under any valid invitation: whoever has a leaked personal invitation could then undo its expulsion, and lock its owner out. A former certificate
can only remove the record of an offline holder, for a volume whose bytes its bearer returns, and that holder's next inventory restores it.

**Tests.** `TestLostIdentityIsNotReplacedByAnotherName`, `TestPacksOfUnknownOrOtherPeerAreRefused`, `TestFormerCertificateMustBeOfTheSameKeyAndCluster` and `TestPeerWithNewIDReplacesItsFormerOne`.

**Cost.** `packs/` has the peer's key. A directory that lost `identity.json` before its first start with this release is refused, even with its personal invitation. A change of ID reads
all copies back once, needs upgraded servers, and is possible once for a directory with copies.
