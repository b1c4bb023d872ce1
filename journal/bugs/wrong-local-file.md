# put and get used the wrong local file, with exit code 0

**Found by** model testers of the commands.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With three overlapping runs of `get`, the output was empty. | A run verified its descriptor, but renamed a path that other runs share. | The partial file first gets a private name, and must then be the file that was written, or have its hash. | `TestDownloadRenamesOnlyTheFileThatItVerified` |
| With `..` after a symbolic link, `put` stored and `get` replaced another file. | `filepath.Join`, `Dir` and `Abs` remove `..` lexically. | Users' paths are joined and split without cleaning. | `TestParentOfALinkIsItsTargetsParent` |
| `get KEY /dev/stdout >> FILE` replaced the file. | The descriptor's link was resolved, and its target renamed over. | The content goes through the descriptor itself. Always appending was the first fix; a second tester showed that it left extra bytes with `3<> FILE` or `--json`. | `TestGetAppendsToADescriptor`, `TestGetToADescriptorLeavesNoExtraBytes` |
| `get --overwrite` onto exFAT through FUSE kept one of two keys that differ in case. | Aliases were found by inode, which that driver gives to each spelling. | Two paths differ only if their directory lists both spellings. | `TestAliasIsFoundWithoutItsInode` |
| `put DIRECTORY` stored empty objects for files that report size 0. | Only the single-file path checked for content after the size. | Both use one check, and the directory's file fails. | `TestPutEmptiesNoFileOfUnknownSize` |
| A command of root's left a cluster file or a peer's settings unreadable for the service, and `backup` replaced a symbolic link. | The atomic write renamed a new file over the path. | It follows the link, and keeps the owner. | `TestAtomicWriteKeepsLinkAndOwner` |

A lock on the partial file was rejected, because network and FUSE filesystems may lack locks. Resolving the whole directory was dropped too: on Windows that needs the permission to list
every parent.

**Cost.** A download takes one more rename. On FAT under Windows, where a rename changes a file's identity, it is also read once more. A dangling link as the output is refused, as by `cp`.
