# A request succeeded, and stored nothing or the wrong thing

**Found by** model testers of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After an empty object, boto3 reported a lost upload as stored, and `aws s3 mv` deleted the local file. | `net/http` sends no `100 Continue` for an empty body. Older botocore keeps the early status for the connection's next upload. | The S3 handler sends 100 before any response to such a request, refusals included. | `TestEmptyUploadGetsContinue` |
| A file that was sent to a bucket's path got 200. | Three operations each refused a body, and the others ignored it. CreateBucket ignored any body. | Every change of the HTTP API refuses a body unless it is declared to store one. CreateBucket takes only its XML document. | `TestBucketPathTakesNoFile` |
| With a doubled slash, an object's PUT or DELETE was the bucket's. | The route ignored the rest of the path. | Only routes that are declared to have a key match a path with one. | The same |
| A PUT without a length emptied the object. | The length was required only for HTTP/1.0. | It is required whenever the body would otherwise count as empty, in both APIs. | `TestUploadWithoutLengthKeepsTheObject` |

**Cost.** `curl -X PUT URL` without a body no longer stores an empty file; `curl -T` of an empty file does.
