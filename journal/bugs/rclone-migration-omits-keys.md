# The manual's migration with rclone omitted objects, and its check passed

**Found by** a model tester of the clients.

**Symptom.** Of six objects, `rclone copy` copied two, and `rclone check` found no difference. Both exited with 0.

**Cause.** rclone takes keys for paths. It skips `/a`, `a//b` and `./a`, and one of two directories that differ only in Unicode normalization. Its check skips the same ones, and the manual had no other.

**Fix.** The commands keep both normalizations, and the manual then compares the two listings with the aws CLI.

**Test.** `TestManualMigrationCopiesOrNamesEveryKey` runs the manual's own commands. Both spellings must be copied, and the comparison must name all three other keys and exit with 1.

**Cost.** One more listing of each side.
