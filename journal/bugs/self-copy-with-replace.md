# `aws s3 mv` onto the same key deleted the object if it sent the stored headers

**Found by** a model tester.

**How it showed.** With `--metadata-directive REPLACE` and the object's own type, the copy got 200, and the client deleted its source.

**Cause.** The refusal of a copy that changes nothing never applied to that directive.

**Fix.** It now does for the aws CLI. Refusing every client would break rclone 1.60: a second `rclone touch -t` with the same time sends exactly the stored headers. A move that changes a header cannot be told from a wanted copy, and its delete is retained as usual.

**Test.** `TestCopyOntoItsSourceNeedsAChange`.

**Cost.** A repeated `aws s3 cp` that sets the same headers now fails, as it already did for large objects.
