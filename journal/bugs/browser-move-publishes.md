# A rename in the file browser published a directory

**Found by** a model tester.

**How it showed.** A private directory that was renamed to the bare name of a public bucket became public. A rename onto an existing directory merged the two, and a move created a second directory whose name looked equal.

**Cause.** A name without a slash was taken for a bucket. The page knew nothing of public buckets or private prefixes, and respelled only the directories above its target.

**Fix.** A bare name stays in its directory. The page marks public buckets and directories, and asks before a move gives any private key a public name, also from a private prefix inside the moved directory. It asks before a rename merges directories. Moving into the directory instead would have nested the rest of an interrupted rename. Every element of a moved key takes the stored spelling, unless the source has both.

**Test.** `publishing` and `targets` of `TestFileBrowser`.

**Cost.** Each listing costs one more request. A move into a directory that has keys costs up to three lookups for each name with an accent.
