# Concurrent `put` commands failed instead of slowing down

**Found by** a model tester. Four commands uploaded 300 photos each through a gateway with 100 Mbit/s to its peers. All exited with 4 within 18 seconds, with half of the files done.

**Cause.** A batch repeated only downloads and reads with less parallelism. A change got the client's three attempts, and 32 failures in a row stopped the batch.

**Fix.** When a change has used up its attempts on `overloaded`, the client asks the batch, through `client.WithOverloadRetry`, whether to go on. The task takes four times the slots each time until it runs alone, and is then retried until nothing has succeeded for a minute. A dry run keeps its weight, because its tasks wait for each other.

Running the task again, as for a download, was rejected: an attempt before the refusal may have been applied, and a new idempotency key could replace a later upload.

**Tests.** `TestOverloadedUploadsSlowDownAndFinish`, `TestPermanentOverloadStopsUploads` and `TestOverloadedDryRunDoesNotDeadlock`.

**Cost.** One more exported function of the client. A command fails one to three minutes later if the overload does not end.
