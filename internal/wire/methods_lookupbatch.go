package wire

import "github.com/selwyn-commons/holdfast/internal/link"

// MaxLookupBatchSize bounds a batch, whose records a replica reads one after another.
const MaxLookupBatchSize = 32

// LookupBatch is served by any replica of a shard.
var LookupBatch = link.Method[LookupBatchRequest, LookupBatchResponse]{ID: 115, Name: "LookupBatch"}
