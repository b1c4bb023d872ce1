# Uploads took the space that repair needed

A model tester filled 16 steady peers until an upload was refused, replaced one peer every eight hours, and kept uploading. 98 to 99% of the old files ended with at most four copies, and some were lost.

**Cause.** An upload was accepted whenever three churn groups had a peer under 90%. A lost copy's repair is due only after days, and by then uploads with three copies each had filled the new disk.

**Fix.** Uploads stop at a [capacity](../capacity.md) that depends on the files' size and the peers' space, and not on which copies exist now. The same run then accepts 155 files instead of 218, and none sinks to four copies.

A new volume also chose only peers with room for all of it, and stayed open with three holders while others had room for the next file. It now takes the peers with room for the file, and closes once a further one has.

**Tests.** `TestUploadsLeaveSpaceThatStoredFilesNeed`, `TestCapacityCountsFilesOfAllShards`, `TestUploadGetsTargetCopiesWhereFewPeersHaveRoomForWholeVolume`, and the upload oracle of the hostile churn test.
