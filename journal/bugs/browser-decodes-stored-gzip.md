# A browser saved only the first member of a stored gzip file

**Found by** a model tester.

**How it showed.** An object with `Content-Encoding: gzip` was saved decoded and cut short, by the file browser and by a link's download page.

**Cause.** Both sent the stored header, which a browser obeys in a download too.

**Fix.** Those two downloads omit it. Previews and other clients still get it.

**Test.** `downloads` of `TestFileBrowser`. No cost.
