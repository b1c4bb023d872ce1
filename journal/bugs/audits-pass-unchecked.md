# Audits passed what they had not checked, and misread ordinary files

**Found by** model testers of file formats and of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `verify BAG` exited with 0 although a file of a second manifest was missing or different. | It read the cheapest manifest only. | It joins all payload manifests, and refuses a bag with one that it cannot compute. |
| It accepted an extra payload file if the manifest listed a tag file, was renamed, or came from standard input. | Only the manifest's name and purity made it a bag's. | A prefix with a stored `bagit.txt` is a bag too, and any extra key under its `data/` is an error. |
| Intact files with accents, or with `%25` in a bag of version 0.97, were missing. | `bagit.txt` was not read. | Its encoding and version apply. Another list with a path that is not UTF-8 is refused. |
| Every file of a `b2sum` list was different. | A checksum's length selects its algorithm. | If nothing matches, the error names that assumption. |
| The verification job finished during an outage of the gateways, with two thirds unread. | Time in which peers could not be observed counted as their absence. | That time restarts the wait. |
| `fsck --report` continued a `.partial` file of any age and cluster. | Its name depended only on the selection. | It also depends on the cluster, and rows are dropped after a pause of 24 hours. |
| An invitation before other text was "truncated or mistyped". `cluster.json` with a byte order mark was invalid. | The words were joined before the check. The file was read as bytes. | The error names the other text. The file is read like the other texts. |

A model tester then found that the joined manifests reported a file as missing if they spelled its path differently. Each algorithm now pairs its entries by itself.

**Tests.** `TestPairObjectsAcceptsOneSpellingForEachAlgorithm`, `TestReadFileAppliesDeclarationToEveryManifest`, `FuzzParseDeclaration`, the subtest `verify` of `internal/e2e/collections`, `TestJobOutlastsOutageOfGateways`,
`TestFixityReportContinuesOnlyRecentRowsOfItsCluster`, `TestInvalidInvitations` and `TestManifestMayHaveByteOrderMark`.

**Cost.** A bag with a SHA-512 or SHA-1 manifest beside its SHA-256 one is now downloaded, once for each such manifest. Passing `manifest-sha256.txt` checks only that one, as before.
