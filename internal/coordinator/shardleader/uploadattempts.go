package shardleader

import (
	"maps"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadAttempt includes the credential, so that an upload's duration says nothing about another credential's attempts.
type uploadAttempt struct {
	uploadKey
	accessKey string
}

// attemptTable has this term's intents with an access key. It is safe for concurrent use.
type attemptTable struct {
	mutex    sync.Mutex
	attempts map[uploadAttempt]struct{}
	// pruneSize is the size from which an addition removes the attempts whose generations are no longer pending.
	pruneSize int
}

// recordAttempt returns the value of wire.BeginUploadResponse.IsRetry.
func (u *uploadService) recordAttempt(request *wire.BeginUploadRequest, file *catalogpb.FileRecord) (isRetry bool) {
	if request.AccessKey == nil || file.State != catalogpb.FileRecord_STATE_PENDING {
		return false
	}
	table, attempt := &u.attemptTable, uploadAttempt{uploadKey{file.VolumeId, file.Generation}, *request.AccessKey}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.attempts == nil {
		table.attempts = map[uploadAttempt]struct{}{}
	}
	if len(table.attempts) >= table.pruneSize {
		maps.DeleteFunc(table.attempts, func(old uploadAttempt, _ struct{}) bool {
			return !u.getVolume(old.volumeID).Pending.Contains(old.generation)
		})
		table.pruneSize = 2 * len(table.attempts)
	}
	_, isRetry = table.attempts[attempt]
	table.attempts[attempt] = struct{}{}
	return isRetry
}

// hasPendingAttempt reports whether the file's pending generation has had an intent with request.AccessKey.
func (u *uploadService) hasPendingAttempt(request *wire.BeginUploadRequest) (bool, error) {
	if request.AccessKey == nil {
		return false, nil
	}
	file, err := u.readFile(request.FileId)
	if err != nil {
		return false, err
	}
	if file = u.Shard.GetUploadRecord(file); file.State != catalogpb.FileRecord_STATE_PENDING || !u.isPublished(file) {
		return false, nil
	}
	u.attemptTable.mutex.Lock()
	defer u.attemptTable.mutex.Unlock()
	_, isFound := u.attemptTable.attempts[uploadAttempt{uploadKey{file.VolumeId, file.Generation}, *request.AccessKey}]
	return isFound, nil
}
