package wire

import (
	"encoding/binary"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// PartSize is the payload length of every append but a file's last, and the largest read.
	PartSize = 16 * crypt.SealedChunkSize
	// MaxLookupBatchSize bounds a batch, whose records a replica reads one after another.
	MaxLookupBatchSize = 64
	// MaxDeclaredBytes, 64 TiB, is the largest quota and uplink of a peer. It keeps a sum over 131,000 peers within an int64.
	MaxDeclaredBytes = 1 << 46
	// SilenceIntervals is the number of heartbeat intervals without a received byte after which either side closes a
	// peer's link. link.SilenceMeter extends it on a congested path.
	SilenceIntervals = 3
	// UploadRenewInterval is how often a gateway renews an upload that is still being written.
	UploadRenewInterval = 5 * time.Second
	// AcknowledgementGroups is the number of churn groups in which a file is synced before it is acknowledged.
	AcknowledgementGroups = 3
	// RootGroup is the ID of the Raft group that stores the directory and uptime history.
	RootGroup = 0
)

// A volume ID is 10 bits of shard index, 24 bits of tag and 30 bits of counter, most significant first. Each term of a
// leader has a random tag, so a counter that went back in time repeats no ID. Release 1 used the epoch as the tag.
const (
	epochBits   = 24
	counterBits = 30

	// MaxShardCount is the largest number of catalog shards.
	MaxShardCount = 1 << (64 - epochBits - counterBits)
	// MaxEpoch is the largest epoch; the smallest is 1.
	MaxEpoch = 1<<epochBits - 1
	// MaxVolumeCounter is the largest number of volumes that one shard creates.
	MaxVolumeCounter = 1<<counterBits - 1
)

// MakeVolumeID returns the ID of a shard's counter-th volume.
func MakeVolumeID(shard, tag uint32, counter uint64) uint64 {
	return uint64(shard)<<(epochBits+counterBits) | uint64(tag)<<counterBits | counter
}

// GetVolumeShard returns the index of the shard that owns a volume.
func GetVolumeShard(volumeID uint64) uint32 { return uint32(volumeID >> (epochBits + counterBits)) }

// GetTermTag returns the tag of the volumes that a term creates.
func GetTermTag(termID uint64) uint32 { return uint32(termID) & MaxEpoch }

// GetVolumeTag returns the tag of the term in which a volume was created.
func GetVolumeTag(volumeID uint64) uint32 { return uint32(volumeID>>counterBits) & MaxEpoch }

// GetFileShard returns the index of the shard that owns a file.
func GetFileShard(id crypt.FileID, shardCount uint32) uint32 {
	return binary.BigEndian.Uint32(id[:]) % shardCount
}

// GetShardGroup returns the Raft group ID of a shard.
func GetShardGroup(shard uint32) uint32 { return shard + 1 }

// GetGroupShard returns the index of the shard that a Raft group other than the root group replicates.
func GetGroupShard(groupID uint32) uint32 { return groupID - 1 }
