# `--as-of` guessed a local time that occurs twice

**Found by** a model tester. In the hour that repeats at the end of daylight saving time, `undelete -r --as-of` took the second pass, restored nothing and exited with 0.

**Cause.** `time.ParseInLocation` chooses either instant, and the listings print no offset.

**Fix.** `undelete` and `find` refuse such a time, and print both instants in RFC 3339.

**Test.** `TestLocalTimeThatOccursTwiceIsRefused`.

**Cost.** A script that passes local times fails in that hour.
