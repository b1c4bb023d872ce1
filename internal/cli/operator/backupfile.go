package operator

// A backup file starts with backupMagic, a 4-byte big-endian version and the key's fingerprint. Its messages are a
// wire.BackupHeader, and every group's wire.StateChunk values in order, mixed with those of other groups.
// README.md has the layout of each version.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	backupMagic = "HFBACKUP"
	// The first three releases wrote plainBackupVersion.
	plainBackupVersion = 1
	backupVersion      = 2
	fingerprintSize    = 8
	preambleSize       = len(backupMagic) + 4 + fingerprintSize
	saltSize           = 32
)

// BackupSummary describes a backup file.
type BackupSummary = client.BackupSummary

func summarizeBackup(header *wire.BackupHeader, recordBytes int64) BackupSummary {
	return BackupSummary{
		Created: time.UnixMilli(header.CreatedMs).UTC(), Epoch: header.Directory.GetEpoch(), ShardCount: header.Directory.GetSettings().GetShardCount(), RecordBytes: recordBytes,
	}
}

func makePreamble(key crypt.Key, version uint32) []byte {
	fingerprint := key.Derive("backup fingerprint v1", nil)
	return append(binary.BigEndian.AppendUint32([]byte(backupMagic), version), fingerprint[:fingerprintSize]...)
}

// IsReplaceable reports whether an existing file is empty or starts like a backup, so that overwriting it destroys
// nothing else, such as the cluster file.
func IsReplaceable(path string, info fs.FileInfo) bool {
	if !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, int64(len(backupMagic))))
	return err == nil && (len(start) == 0 || string(start) == backupMagic)
}

// messageCipher seals the messages of one backup. The nonce is the message's index, so none can be moved or dropped.
type messageCipher struct {
	aead         cipher.AEAD
	messageCount uint64
}

func newMessageCipher(key crypt.Key, salt []byte) (*messageCipher, error) {
	fileKey := key.Derive("backup encryption v2", salt)
	block, err := aes.NewCipher(fileKey[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &messageCipher{aead: aead}, err
}

func (c *messageCipher) takeNonce() []byte {
	c.messageCount++
	return binary.BigEndian.AppendUint64(make([]byte, 4), c.messageCount-1)
}

// writeBackup writes a backup file with the chunks that produce passes to its argument, which is safe for concurrent use.
func writeBackup(output io.Writer, key crypt.Key, header *wire.BackupHeader, produce func(write func(*wire.StateChunk) error) error) (BackupSummary, error) {
	digest, salt, summary := sha256.New(), make([]byte, saltSize), summarizeBackup(header, 0)
	writer := io.MultiWriter(output, digest)
	_, _ = rand.Read(salt) // It never fails.
	sealer, err := newMessageCipher(key, salt)
	writeBytes := func(data []byte) error {
		if err == nil {
			_, err = writer.Write(data)
		}
		return err
	}
	var mutex sync.Mutex
	var sealed []byte
	writeMessage := func(message proto.Message, recordBytes int) error {
		plain, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		summary.RecordBytes += int64(recordBytes)
		sealed = sealer.aead.Seal(binary.AppendUvarint(sealed[:0], uint64(len(plain)+sealer.aead.Overhead())), sealer.takeNonce(), plain, nil)
		return writeBytes(sealed)
	}
	if err := writeBytes(append(makePreamble(key, backupVersion), salt...)); err != nil {
		return summary, err
	}
	if err := writeMessage(header, 0); err != nil {
		return summary, err
	}
	if err := produce(func(chunk *wire.StateChunk) error { return writeMessage(chunk, len(chunk.Records)) }); err != nil {
		return summary, err
	}
	return summary, cmp.Or(writeBytes(summary.Encode()), writeBytes(digest.Sum(nil)))
}

// backupReader reads the bytes before a backup's checksum.
type backupReader struct {
	*bufio.Reader
	checksum hash.Hash
	// cipher is nil for plainBackupVersion.
	cipher *messageCipher
	// buffer is reused, because proto.Unmarshal copies from it.
	buffer []byte
}

// openBackupReader returns a reader that is at the first message.
func openBackupReader(body *io.SectionReader, key crypt.Key) (*backupReader, error) {
	start := make([]byte, preambleSize+saltSize)
	count, _ := body.ReadAt(start, 0) // A failed read fails again below.
	if count < preambleSize || !bytes.HasPrefix(start, []byte(backupMagic)) {
		return nil, link.Errorf(link.CodeCorrupt, "the file is not the output of holdfast backup")
	}
	version := binary.BigEndian.Uint32(start[len(backupMagic):])
	if version != plainBackupVersion && version != backupVersion {
		return nil, fmt.Errorf("the backup has format version %d; this program reads versions %d and %d", version, plainBackupVersion, backupVersion)
	}
	if !bytes.Equal(start[:preambleSize], makePreamble(key, version)) {
		return nil, link.Errorf(link.CodeDenied, "the backup was made with another cluster key; pass the cluster file of its cluster")
	}
	reader := &backupReader{checksum: sha256.New()}
	var err error
	if version == plainBackupVersion {
		macKey := key.Derive("backup checksum v1", nil)
		reader.checksum, start = hmac.New(sha256.New, macKey[:]), start[:preambleSize]
	} else if reader.cipher, err = newMessageCipher(key, start[preambleSize:]); err != nil {
		return nil, err
	}
	reader.Reader = bufio.NewReader(io.TeeReader(body, reader.checksum))
	_, err = reader.Discard(len(start))
	return reader, describeDamage(err)
}

func describeDamage(err error) error {
	if err == nil {
		return nil
	}
	return link.Errorf(link.CodeCorrupt, "the backup is truncated or damaged: %v", err)
}

func (r *backupReader) readMessage(message proto.Message) error {
	size, err := binary.ReadUvarint(r)
	if err == nil && size > 2*link.MaxMessageSize {
		err = fmt.Errorf("a message has %d bytes", size)
	}
	var data []byte
	if err == nil {
		r.buffer = slices.Grow(r.buffer[:0], int(size))
		data = r.buffer[:size]
		_, err = io.ReadFull(r, data)
	}
	if err == nil && r.cipher != nil {
		data, err = r.cipher.aead.Open(data[:0], r.cipher.takeNonce(), data, nil)
	}
	if err == nil {
		err = proto.Unmarshal(data, message)
	}
	return describeDamage(err)
}

// readBackup passes each chunk of a backup file to visit. The chunks are authentic only if it then returns no error.
func readBackup(input *io.SectionReader, key crypt.Key, visit func(*wire.StateChunk) error) (*wire.BackupHeader, error) {
	bodySize := max(input.Size()-sha256.Size, 0)
	reader, err := openBackupReader(io.NewSectionReader(input, 0, bodySize), key)
	if err != nil {
		return nil, err
	}
	header, recordBytes := &wire.BackupHeader{}, int64(0)
	if err := reader.readMessage(header); err != nil {
		return nil, err
	}
	// nextSequences has the groups that are not complete.
	nextSequences := map[uint32]uint64{}
	for groupID := range uint32(len(header.Directory.GetGroups())) {
		nextSequences[groupID] = 0
	}
	for len(nextSequences) > 0 {
		chunk := &wire.StateChunk{}
		if err := reader.readMessage(chunk); err != nil {
			return nil, err
		}
		if sequence, isExpected := nextSequences[chunk.GroupId]; !isExpected || chunk.Sequence != sequence {
			return nil, link.Errorf(link.CodeCorrupt, "the backup is damaged: chunk %d of group %d is out of order", chunk.Sequence, chunk.GroupId)
		}
		recordBytes += int64(len(chunk.Records))
		if nextSequences[chunk.GroupId]++; chunk.Last {
			delete(nextSequences, chunk.GroupId)
		}
		if err := visit(chunk); err != nil {
			return nil, err
		}
	}
	var expectedEnd []byte
	if reader.cipher != nil {
		expectedEnd = summarizeBackup(header, recordBytes).Encode()
	}
	end, endErr := io.ReadAll(io.LimitReader(reader, client.BackupSummaryBytes+1))
	checksum := make([]byte, sha256.Size)
	_, checksumErr := input.ReadAt(checksum, bodySize)
	if err := errors.Join(endErr, checksumErr); err != nil {
		return nil, err
	}
	if !bytes.Equal(end, expectedEnd) || !hmac.Equal(checksum, reader.checksum.Sum(nil)) {
		return nil, link.Errorf(link.CodeCorrupt, "the backup is damaged: its checksum does not match")
	}
	return header, nil
}
