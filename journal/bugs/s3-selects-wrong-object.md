# S3 requests selected an object that they did not name

**Found by** model testers, who compared the endpoint with S3's documented behaviour.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A delete with an empty `versionId`, as a script sends for an unset variable, deleted the current object. So did `null` in a bucket with versioning. | One parser mapped an absent, an empty and the `null` ID to the current object. | A parameter that is present must be a valid ID. `null` selects the current object only while the retention is zero. The rule covers the query, a copy's source and the entries of DeleteObjects. |
| An entry of DeleteObjects with an empty `ETag` was unconditional. This turned up in the search for the same mistake. | An empty field meant no condition. | It is a condition that no object meets, like an empty `If-Match`. |
| `+` in `x-amz-copy-source` selected the key with a plus sign, where S3 selects the one with a space. | The source was decoded as a path. | It is decoded as a query value. |
| A link with a literal semicolon got 400. | `url.ParseQuery` refuses one. | It is escaped first. |

**Tests.** `TestSites/version-selection` and `TestSites/url-encoding` in `internal/e2e/s3sites`, and `FuzzCopySource`. `TestSites/versions` expected the current content for `null`, and now expects `NoSuchVersion`.

**Cost.** A request with `null` reads its bucket's record. A client that sends a key's plus sign unescaped in a copy's source now selects another key, as it does in S3.
