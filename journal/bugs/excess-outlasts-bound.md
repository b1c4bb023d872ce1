# An excess lasted as long as a read-back, and two leaving holders blocked each other

**Found by** model testers.

**Symptoms.** A 50 MB file stayed over the limit for 27 s on uplinks of 15 Mbit/s; the promise is 5 s. With one spare slot, two holders that left at once waited for ever.

**Causes.** Each eviction read a whole remaining copy over an uplink. A release counted only the holders that stay, while the leaving ones had the slots for them.

**Fixes.** From 1 MiB, the leader asks both holders for proofs of every part under a fresh nonce. If they are equal, the eviction loses no information, and needs
no read. Neither does a slot that its holder confirms as empty. Otherwise the copy is read back as before.

A release that lacks only a free slot counts the other leaving holders too. The drop is conditional on the volume's holders, so only one of two can rely on the other.

**Tests.** `TestExcessOfLargeFileEndsWithoutReadBackOnlyIfProofsAgree`, `TestTwoLeavingHoldersShareOneSpareSlot`.

**Cost.** Both peers read the copy from disk. The time still grows with the disks' speed and the number of files, and a peer of release 1 gives no proofs.
