# Dry runs promised refused changes, and interrupted commands miscounted

**Found by** a model tester.

**How it showed.** `put --dry-run` succeeded for content that was taken down, and for a file above the quota. An interrupted `rm -r` of 4,000 keys said that a few dozen were left.

**Cause.** A dry run checked only the name. `remaining` counted the tasks that had been listed, including those whose request was under way.

**Fix.** The dry runs of `put`, `cp` and `mv` ask the gateway about each write, and add up the growth. That of `undelete` checks each key's fit by itself. `remaining` is absent until the listing has ended, and `unknown` counts the interrupted changes.

**Test.** `testDryRun` in `internal/e2e/collections`, and `TestInterruptedSequenceReportsWhatIsUnknown`.

**Cost.** A dry run costs one more request for each file that it would write.

**Later finds.** A model's reading of the limits showed that a dry run missed the takedown of a file without a name, and a size limit below 256 MiB. It now asks for the limits once, and for each unnamed file's admission.
The tests are `TestDryRunFailsForUnnamedFileThatWasTakenDown` and `TestDryRunFailsForFileAboveSizeLimit`. The keys of `undelete -r` are still checked one by one.
