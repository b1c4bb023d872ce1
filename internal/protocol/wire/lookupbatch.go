package wire

import (
	"fmt"
	"iter"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// The numbers of one file in LookupBatchResponse.numbers.
const (
	numberHolderCount = iota
	numberRecordedCount
	numberStableHolders
	numberGeneration
	numberSealedSize
	numberDeleteCount
	numbersPerFile
)

// Location is a replica's answer for one file of a batch. The zero value means that the replica did not find the file.
type Location struct {
	VolumeID, Generation uint64
	SealedSize           int64
	// The first RecordedCount holders are on record as having the file. The others may have it all the same.
	Holders       []uint64
	RecordedCount int
	// Bit n of StableHolders is set if Holders[n] is one of the most stable peers.
	StableHolders uint64
	// The answer reflects at least DeleteCount of the shard's deletes.
	DeleteCount uint64
}

// IsFound reports whether the location is that of a file. Generations start at 1.
func (l *Location) IsFound() bool { return l.Generation != 0 }

// GetLocation returns the response as a Location.
func (r *LookupResponse) GetLocation() Location {
	if !r.Found {
		return Location{}
	}
	return Location{
		VolumeID: r.VolumeId, Generation: r.File.GetGeneration(), SealedSize: r.File.GetSealedSize(),
		Holders: append(r.PeerIds[:len(r.PeerIds):len(r.PeerIds)], r.OtherPeerIds...), RecordedCount: len(r.PeerIds),
		StableHolders: r.StableHolders, DeleteCount: r.DeleteCount,
	}
}

// NewLookupBatchRequest returns the request for some files of a catalog with shardCount shards.
func NewLookupBatchRequest(ids []crypt.FileID, shardCount uint32) *LookupBatchRequest {
	request := &LookupBatchRequest{ShardCount: shardCount, FileIds: make([]byte, 0, len(ids)*len(crypt.FileID{}))}
	for index := range ids {
		request.FileIds = append(request.FileIds, ids[index][:]...)
	}
	return request
}

// CountFiles validates the request and returns its number of files.
func (r *LookupBatchRequest) CountFiles() (int, error) {
	const idBytes = len(crypt.FileID{})
	if size := len(r.FileIds); size%idBytes != 0 || size > MaxLookupBatchSize*idBytes || r.ShardCount == 0 {
		return 0, fmt.Errorf("file_ids has %d bytes and shard_count is %d; expected at most %d IDs of %d bytes, and at least 1",
			size, r.ShardCount, MaxLookupBatchSize, idBytes)
	}
	return len(r.FileIds) / idBytes, nil
}

// GetFileID returns the ID at an index below CountFiles.
func (r *LookupBatchRequest) GetFileID(index int) *crypt.FileID {
	return (*crypt.FileID)(r.FileIds[index*len(crypt.FileID{}):])
}

// NewLookupBatchResponse returns an empty response with room for fileCount files of holderCount holders.
func NewLookupBatchResponse(fileCount, holderCount int) *LookupBatchResponse {
	return &LookupBatchResponse{Numbers: make([]uint64, 0, fileCount*numbersPerFile), Ids: make([]uint64, 0, fileCount*(1+holderCount))}
}

// AddLocation appends the answer for the next file. It does not retain location.Holders.
func (r *LookupBatchResponse) AddLocation(location *Location) {
	numbers := [numbersPerFile]uint64{
		numberHolderCount: uint64(len(location.Holders)), numberRecordedCount: uint64(location.RecordedCount),
		numberStableHolders: location.StableHolders, numberGeneration: location.Generation,
		numberSealedSize: uint64(location.SealedSize), numberDeleteCount: location.DeleteCount,
	}
	r.Numbers, r.Ids = append(r.Numbers, numbers[:]...), append(append(r.Ids, location.VolumeID), location.Holders...)
}

// ListLocations yields the answers with their indexes, up to fileCount or the first malformed one. Their holders are
// slices of the response.
func (r *LookupBatchResponse) ListLocations(fileCount int) iter.Seq2[int, Location] {
	return func(yield func(int, Location) bool) {
		ids := r.Ids
		for index := range min(fileCount, len(r.Numbers)/numbersPerFile) {
			numbers := r.Numbers[index*numbersPerFile:]
			holderCount, recordedCount := numbers[numberHolderCount], numbers[numberRecordedCount]
			if holderCount >= uint64(len(ids)) || recordedCount > holderCount || !yield(index, Location{
				VolumeID: ids[0], Generation: numbers[numberGeneration], SealedSize: int64(numbers[numberSealedSize]),
				Holders: ids[1 : 1+holderCount : 1+holderCount], RecordedCount: int(recordedCount),
				StableHolders: numbers[numberStableHolders], DeleteCount: numbers[numberDeleteCount],
			}) {
				return
			}
			ids = ids[1+holderCount:]
		}
	}
}
