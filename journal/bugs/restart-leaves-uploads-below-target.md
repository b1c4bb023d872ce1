# Uploads just after a gateway's restart stayed below `target`

**Found by** a model tester, who restarted the only gateway of 12 peers while clients uploaded.

**Symptom.** Some files had 3 to 7 of 8 copies for good, although every peer ran all the time. Nothing was owed, so `fsck` passed.

**Cause.** A new volume took only the peers that had reconnected so far, and copies are owed only to holders.

**Fix.** A volume that gets fewer than `target` online holders is completed with unknown peers that were online until the outage. They get no slot, so they postpone no repair and
do not count toward the limit. They are owed each file, which the leader delivers when they return, or sends to another peer if they cannot take it.

**Option that lost.** Holding uploads until the gateway has settled would delay requests that three groups can take.

**Tests.** `TestUploadBesideUnknownPeersReachesTarget`, `TestUnknownPeersThatAreOwedFileTakeNoSlotAndPostponeNoRepair`.

**Cost.** Those copies use the holders' uplinks, and their peers are chosen at random, not by the policy. A peer that left during the outage stays owed until it returns.
