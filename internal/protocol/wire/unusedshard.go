package wire

import (
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// IsShardUnused reports whether a shard has never had a volume. Its leader answers even without a log store.
var IsShardUnused = link.Method[ShardRequest, wrapperspb.BoolValue]{ID: 428, Name: "IsShardUnused"}
