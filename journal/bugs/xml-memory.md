# Twelve XML bodies took 2 GB of a gateway's memory

**Found by** a model tester of access control, with 4 MiB of `<a>` in CompleteMultipartUpload.

**Cause.** `encoding/xml` keeps a record for each open element and attribute, and nothing bounded those or the number of bodies.

**Fix.** A first pass bounds the depth, the elements and the size of a tag. Each body reserves 32 times its bytes as they arrive, up to 32 MiB, from 256 MiB that the
gateway's S3 requests share. Reserving by the declared length was tried first, but eight idle chunked requests would have taken it all.

**Tests.** `TestXMLLimitsRefuseOnlyOversizedDocuments`, `TestXMLBodiesShareOneMemoryBudget` and `FuzzDecodeXML`.

**Cost.** A body is tokenized twice. The ninth concurrent body above 1 MiB gets 503 `SlowDown`. The tester's twelve requests now add 145 MiB.
