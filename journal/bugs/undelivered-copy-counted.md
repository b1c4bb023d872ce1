# Copies that could not be delivered kept a file below `floor`

**Found by** a model tester, and by a new seed.

**How it showed.** A new file had five copies for an hour, beside two empty peers that had lowered and raised their quotas. Seed 300761 of the simulation with raised settings then showed a file that stayed below `floor` for good.

**Cause.** Peers that had released a volume were excluded from every transfer, not only from releases. Repair counted each undelivered copy of an online holder, even one that it kept refusing or that waited for a removal which it never confirmed.

**Fix.** Only a release excludes those peers, and repair counts neither kind of undelivered copy.

**Tests.** `TestPeersThatReleasedVolumesGetInitialCopies`, `TestRefusedInitialCopyPostponesNoRepair`, `TestInitialCopyBehindUnconfirmedRemovalPostponesNoRepair`.

**Cost.** None.
