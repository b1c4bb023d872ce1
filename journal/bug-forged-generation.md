# Two holders could make `recover` remove every other copy

**Found by** a model that looked for the mistake of [forged tombstones](bug-forged-tombstones.md) elsewhere. A test with real processes then showed it.

**Symptom.** Two holders listed their intact copies under the next generation. `recover` recorded that one, and the four honest holders removed theirs.

**Cause.** A copy authenticates its file, but not its volume or generation, and `recover` took a later generation for evidence of the earlier one's delete.

**Fix.** All generations of a file have the same bytes. Unless the earlier one's delete has a MAC, `recover` has each online holder of it rewrite its own copy under the later generation,
and records them all together. So an online holder keeps its bytes however many others lie, and the number of copies does not grow. No copy is moved to a generation that only one peer lists,
or that the run gives to another file. If three verified copies cannot be rewritten, both generations stay and are reported in `duplicate_files`.

**Failed attempt.** The first fix only compared the numbers of copies. More liars than honest holders still won, and honest peers [could block a file](bug-disputed-generation.md).

**Tests.** `TestForgedGenerationRemovesNoOtherCopy` in `internal/e2e/recovery`, with up to five of six holders lying, and `TestCopiesMoveOnlyToGenerationThatTheirFileGets`.

**Cost.** Each such copy is read and written once, and needs room. If `recover` is interrupted in between, the catalog lacks those copies until the next run, in which
the liars could claim that generation for another file.

**Still open.** Two cases, of which `TestForgedGenerationRemovesNoCopyOfOfflineHolder` shows the first. The second follows from the code, and was not run.

- An honest holder that is offline or full during the run removes its copy later. The leader could rewrite it on its return; that was not built, because the liars would use the second case.
- The liars list their copies in another volume. They win if fewer than three honest holders are online, and no more than they. A rewrite does not help, since a copy in another pack is an additional one.

Nothing authenticates the generation that stays. A file's key depends on its ID and size only, marks have no MAC, the restored catalog lacks the generation by definition, and an earlier release's delete has no MAC.
Honest peers produce the same evidence after a second upload in a lost history. To keep both sides would leave each such file above the copy limit for good, and to keep the recorded side
would trade verified copies for ones that may be gone. The copies that stay are verified, and the ordinary repair counts them, but it cannot know that their holders collude.
Telling the cases apart needs a MAC with each copy, which no stored file has.
