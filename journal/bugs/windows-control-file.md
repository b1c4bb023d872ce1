# On Windows, other local users could control a peer

**Found by** a model's review of the documents, which admitted it.

**Cause.** Mode 0600 has no effect on Windows, so the file with the control tokens inherited its directory's permissions.

**Fix.** Before the tokens are written, the file gets an access list of its own: the process's user, the directory's owner, the system and the administrators.

**Test.** `TestOtherUsersCannotReadControlFile`, which has run only under Wine.

**Cost.** A service in a directory that the administrators own needs an administrator's prompt for `status`, `set` and `leave`. FAT and exFAT have no access lists.
