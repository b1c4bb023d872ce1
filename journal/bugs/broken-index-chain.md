# Damage to one index block lost the records of every later block

**Found by** a model's review of the documents, which listed it as a limit.

**Cause.** Index blocks are found only through the links of the previous one. Both links of the first block are in the pack's first 4 KiB, which every commit
rewrites, and the index copy lacks the latest records.

**Fix.** A slot's checksum is bound to its volume and offset. If the chain may be broken, the load searches the rest of the file for valid slots, and adds the copies that pass verification.
The records in the damaged block itself still depend on the index copy: an extent does not name its file, and changing that needs a new format.

**Test.** `TestLossOfFirstIndexBlockKeepsLaterRecords`. The lag of the index copy is in `index-copy-lags.md`.

**Cost.** One read of a pack whose index is damaged.
