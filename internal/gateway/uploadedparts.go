package gateway

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// maxUploadedPartCount bounds uploadedParts, because a part that another reference keeps gets no tombstone.
const maxUploadedPartCount = 1 << 16

type uploadedPart struct{ volumeID, generation uint64 }

// markUploaded follows an upload of a generation. restrictsCache is then false for it until a tombstone covers it.
func (l *tombstoneLog) markUploaded(id crypt.FileID, volumeID, generation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.uploadedParts) >= maxUploadedPartCount {
		clear(l.uploadedParts)
	}
	if !slices.ContainsFunc(l.entries[id], func(entry tombstoneEntry) bool { return entry.coversGeneration(volumeID, generation) }) {
		l.uploadedParts[id] = uploadedPart{volumeID, generation}
	}
}

// restrictsCache reports whether a file has any tombstone, even a revoked one, and the generation is not in uploadedParts.
func (l *tombstoneLog) restrictsCache(id crypt.FileID, volumeID, generation uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.entries[id]) > 0 && l.uploadedParts[id] != uploadedPart{volumeID, generation}
}
