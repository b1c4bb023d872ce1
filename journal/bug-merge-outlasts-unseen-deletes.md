# A deleted file stays after `recover` has merged two of its generations

**Found by** a model that varied the script of [a related bug](bug-derived-mark-stored-as-own.md), with real processes. The code before that bug has it too.

**Symptom.** Holders missed the deletes of both generations, and `recover` ran while every peer with a MAC was offline. Later runs find the MACs, but report the file in `kept_files`. It answers 200 until it is deleted again.

**Cause.** A merge gives the remaining generation this term's mark, because it stands for both uploads. No MAC of a lost history follows that mark.

**Open.** No fix was attempted. The file's record would have to keep each merged generation and its mark, apart from clients' acknowledgements, and require a MAC for each.

**Test.** `TestDeleteAfterMarkCoversGenerationThatReplacedMarkedOne`, expected to fail.
