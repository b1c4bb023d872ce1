# A rerun of `rm -r` deleted a prefix that the first run had not selected

**Found by** a model tester of the clients. `album` was a key and a prefix. `rm -r family/album` deleted the key, lost the response and asked for a rerun, which deleted the photos.

**Cause.** The selection prefers the key, and takes the prefix once the key is gone.

**Fix.** `rm -r` and `mv -r` refuse such a name. `get` and `cp` remove no key, so their rerun selects the same.

**Test.** `TestRecursiveRemovalRefusesKeyThatIsAlsoPrefix`.

**Cost.** One listing for a single key with `-r`. A script that relied on the key's precedence gets exit code 2.
