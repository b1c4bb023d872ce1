# Three departures from HTTP/2 and S3

**Found by** a model tester who compared the code with the specifications.

| Rule | Before | Now |
| --- | --- | --- |
| RFC 9113, 6.8: a later GOAWAY must not raise the last stream ID. | A violation during a drain announced a refused stream as possibly processed. | One function sends both frames, with the first one's ID. |
| RFC 9113, 8.1.1: a body shorter than its `Content-Length` is a stream error. | The handler answered 400. | The stream is reset with `PROTOCOL_ERROR`, as for a longer body. |
| S3: only the CRC algorithms have a `FULL_OBJECT` checksum in a multipart upload, and CRC64NVME has no other. | Every combination was accepted, so a program that worked here could fail at Amazon. | The others get `InvalidRequest`. Uploads that have begun can finish. |

**Tests.** `TestLaterGoAwayKeepsLastStreamID` and two rows of `TestAnswersToFrames` in `http2conn`, and `testChecksumTypes` in `internal/e2e/s3sites`.
