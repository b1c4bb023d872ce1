package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"time"
)

// BackupSummaryBytes is the length of an encoded BackupSummary. A backup ends with one, and then the SHA-256 of all earlier bytes.
const BackupSummaryBytes = 24

// BackupSummary describes a backup file. It is the only part that can be read without the cluster key.
type BackupSummary struct {
	Created     time.Time `json:"created"`
	Epoch       uint32    `json:"epoch"`
	ShardCount  uint32    `json:"shard_count"`
	RecordBytes int64     `json:"record_bytes"`
}

// Encode returns the fields in order as big-endian integers, the time in Unix milliseconds.
func (s BackupSummary) Encode() []byte {
	order := binary.BigEndian
	return order.AppendUint64(order.AppendUint32(order.AppendUint32(order.AppendUint64(nil, uint64(s.Created.UnixMilli())), s.Epoch), s.ShardCount), uint64(s.RecordBytes))
}

func decodeBackupSummary(data []byte) BackupSummary {
	order := binary.BigEndian
	return BackupSummary{time.UnixMilli(int64(order.Uint64(data))).UTC(), order.Uint32(data[8:]), order.Uint32(data[12:]), int64(order.Uint64(data[16:]))}
}

// WriteBackup writes an encrypted backup of the catalog to destination, and verifies its checksum. It needs a credential
// with the role backup. After an error, the caller must discard what was written.
func (c *Client) WriteBackup(ctx context.Context, destination io.Writer) (summary BackupSummary, err error) {
	err = c.retry(ctx, func(attempt *attempt) error {
		response, err := attempt.send(http.MethodPost, "/v1/backups", nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		verifier := &backupVerifier{digest: sha256.New()}
		if _, err = io.Copy(io.MultiWriter(destinationWriter{destination}, verifier), attempt.trackReader(response.Body)); err == nil {
			summary, err = verifier.verifyEnd()
		} else if _, isPermanent := errors.AsType[permanentError](err); !isPermanent {
			// Another attempt would be another backup.
			err = permanentError{fmt.Errorf("%w: the backup ended early, for a cause in the log of gateway %s: %v", ErrUnavailable, attempt.gateway, err)} //nolint:errorlint // A cancellation must not match, or the operation would be repeated.
		}
		return err
	})
	return summary, err
}

// backupVerifier hashes all bytes before a backup's summary and checksum, which tail has at the end.
type backupVerifier struct {
	digest hash.Hash
	tail   []byte
}

func (v *backupVerifier) Write(data []byte) (int, error) {
	v.tail = append(v.tail, data...)
	count := max(len(v.tail)-BackupSummaryBytes-sha256.Size, 0)
	v.digest.Write(v.tail[:count])
	v.tail = append(v.tail[:0], v.tail[count:]...)
	return len(data), nil
}

func (v *backupVerifier) verifyEnd() (BackupSummary, error) {
	if len(v.tail) == BackupSummaryBytes+sha256.Size {
		if v.digest.Write(v.tail[:BackupSummaryBytes]); bytes.Equal(v.digest.Sum(nil), v.tail[BackupSummaryBytes:]) {
			return decodeBackupSummary(v.tail), nil
		}
	}
	return BackupSummary{}, permanentError{fmt.Errorf("%w: the backup is truncated or damaged", ErrHashMismatch)}
}
