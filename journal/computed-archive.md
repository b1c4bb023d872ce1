# An archive that is computed, not stored

## Problem

No run had had the archive's data. The largest had 200 million records whose holders never connected, and 490,000 readable files. So caches, indexes and lookups were warm, a peer had about 100 copies instead of 60,000, and no inventory, audit or repair ran at the true density.
A model's study of `67e65ec4` ran 1.2 million volumes against 30,000 mock peers with random placement and no bytes, and recommended a file system that computes packs.

## Arithmetic

A test machine has 4 GiB for each core and 32 GiB of disk. The peers get 16 machines of 4 cores. The archive has 200 million files in 1.2 million volumes, and 1.7 billion copies.

| Design | For each of the 16 machines | Result |
| --- | --- | --- |
| Upload files of a mean 8 KiB | 860 GB of disk; 14 hours at the measured 3,950 uploads a second | No |
| Upload files of 16 bytes | A pack takes 192 bytes a copy with its index copy: 20 GB. Still 14 hours. | No, and no read would use an uplink. |
| A `pack.FileSystem` that computes packs, below the real store | The store keeps 64 bytes for each copy: 6.7 GB, and half as much again for the collector. Each start of a peer computes 56,000 IDs. Its scrubber would compute 4 MiB/s, 5 GB/s for the machine. A compaction or a repair writes real bytes: 73 GB after the loss of 30% of the peers. | No. It would also depend on the pack format. |
| **A store above the packs, which keeps sets of generations** | 120 bytes for each of 630,000 placements: 76 MB. One table of 8 bytes a file, 1.6 GB, in a file that the machine's processes share. A repair adds 120 bytes. | Chosen |

The cost of that choice is that the pack store's own behaviour at this density, such as its start, scrubbing and compaction, is not part of these runs. It has its own benchmarks.

**File IDs.** An ID is an HMAC of the content's SHA-256, and selects the shard, so every machine needs the hashes of all files. Hashing 200 million files of 8 KiB is 1.6 TB, or about 30 core-minutes on each of 34 machines. A catalog's fill needs each hash four times.
So a file is one of 16,384 templates and a trailer of 16 bytes with its number. The hash continues from the template's saved state, for one or two blocks. The gateways still hash and decrypt every byte, and each file has its own key, so no ciphertext is shared.
The generator's check would overlook a range from another file of the same template, which is 1 in 16,384, but never a whole wrong file.

**From an ID to a number.** A peer is asked for a volume and an ID. The table lists each volume's files with their numbers and 4 bytes of their IDs, so a read is one `pread` of 1.3 kB, and then the computation of the whole ID. A table of whole IDs would take 7.2 GB.

**Placement.** The real `policy.Planner` of each shard places the volumes at the archive's rate, which takes 14 days of the trace, and repairs them once an hour. It runs once, and its result is a file, since floating-point decisions need not be equal on different processors.
The lab's simulator was not reused, because it returns statistics and no holders.

**The refusal of a replay.** Coordinators refuse a replay's clock and history once a shard has files, and the earlier run had patched that out. Now the fill writes both into the root group before any coordinator runs. The product is unchanged, except that a program which embeds a peer may wrap its store.

[The lab's README](../internal/lab/archiverun/README.md#what-is-real) lists what is real and what is substituted.
