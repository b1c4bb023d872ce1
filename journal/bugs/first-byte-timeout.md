# Slow downloads and uploads timed out without a byte

**Found by** two model testers, of the documented limits and of the clients.

**Symptom.** boto3 failed after 60 s on a 150 MiB video whose holders had uplinks of 5 Mbit/s. `aws s3 cp` of a video failed on slow downlinks, and each attempt started again.

**Cause.** No byte of a response is sent before all are verified, or before an upload is stored.

**Fix.** The S3 endpoint sends these two clients `100 Continue` every 50 s meanwhile. Python takes 102 and 103 for the final status. nginx 1.22 relays the rest of such a connection unparsed, so the final response closes it.

A model tester broke the first version with a caching nginx, which removes or adds a range and turns HEAD into GET. The relayed answer was then not the client's, and `aws s3 cp` wrote a corrupt file.
Only a request whose signature covers its method, range and conditions now gets interim responses (`TestOnlySignedRequestsCountAsUnaltered`). An upload's response had also lost its `Connection: close`, so it hung in nginx.

A second tester showed that interim responses every 3 s failed reads behind Caddy and Apache, and that an nginx which caches any status served a private object to others.
They now carry `Cache-Control: no-store`, start only when the client is about to time out, and are not sent through a proxy that names itself.

**Rejected.** Interim responses for every client: Go before 1.23 accepts only five, and that relay cannot work for a browser that speaks HTTP/2 to nginx.

**Tests.** `TestLongDownloadKeepsItsClientWaiting`, `TestOnlyDirectRequestsOfBotocoreGetInterimResponses`, `TestResponseAfterInterimResponseClosesConnection` and `TestReadLoopSendsInterimResponseAtOnce`.
No test holds an upload for 50 s; the tester's script with shaped downlinks shows that case.

**Cost.** A new connection after each such request of over 50 s, for which an nginx that sets no header cannot fail over. Other clients' timeouts still expire, and so do all behind a proxy.
