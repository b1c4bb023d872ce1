# A move onto equal content discarded the source's metadata

**Found by** a model tester of the clients. `mv` exited with 0, and the only caption was gone.

**Cause.** Without `overwrite`, a destination with equal content keeps its metadata, and the source was then deleted.

**Fix.** Such a move gets 409 unless the destination has every header of the source. The rerun of an interrupted move passes, because its copy has them.

**Test.** `TestMoveOntoEqualContentDiscardsNoMetadata`.

**Cost.** Merging two uploads of one photo with different modification times needs `--overwrite`, or `rm`.
