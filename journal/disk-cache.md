# The disk cache

**Problem.** The spool reserved a response's whole length, so two slow uploads blocked every large transfer. A retry started at zero, and
the aws CLI fetched 879 MB for a 500 MB file without finishing it. And a memory cache of 5% of the archive would be 15 TB.

| Question | Options | Choice |
| --- | --- | --- |
| Unit | Whole files; 1 MiB; 256 KiB | 256 KiB. A player's first range and a seek are one or two segments, and a video's start can stay without its rest. |
| Storage | A key-value store; a circular log; a file for each segment | Files. A store compacts, and so writes each byte several times. A log evicts in arrival order, and cannot pin a response in progress. Neither was built. |
| Integrity | Checksums; the peers' encrypted chunks | Encrypted chunks. AES-GCM binds each to its file and offset, so the cache needs no sync, journal or index file, and a stolen disk has no plaintext. |
| Deletes after a restart | A log of deletes; confirmation before use | Confirmation. The cache is content-addressed and says nothing about existence, so the catalog is asked first, as for any read. |
| Eviction | LRU; W-TinyLFU from a library; sampled frequency | Sampled frequency, because pins, retention and a cost for each segment did not fit the library, which the memory cache uses. |

Uploads keep a spool: their key derives from the hash, which is unknown until the last byte. It now takes space as the bytes arrive.
