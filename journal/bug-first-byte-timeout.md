# A large download timed out before its first byte

**Found by** a model tester of the documented limits.

**Symptom.** boto3 failed after 60 s on a 150 MiB video whose holders had uplinks of 5 Mbit/s.

**Cause.** No byte of a response is sent before all are verified.

**Fix.** Both APIs send `100 Continue` every 50 s meanwhile. Python's client takes 102 and 103 for the final status. A shorter interval would exhaust the five interim
responses that older Go clients accept. nginx 1.22 relays the rest of such a connection unparsed, so the final response closes it.

**Tests.** `TestLongDownloadKeepsItsClientWaiting` and `TestReadLoopSendsInterimResponseAtOnce`.

**Cost.** A timer for each read of 1 MiB or more, or of a whole file by hash. A timeout below 50 s, or on the whole header as in Go's `ResponseHeaderTimeout`, still expires.
