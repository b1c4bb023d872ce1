package operator

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Backup is an open backup file whose checksum has been verified.
type Backup struct {
	Summary BackupSummary
	// Directory is the cluster's directory at the time of the backup.
	Directory *wire.Directory
	// ancestries is wire.BackupHeader.Ancestries.
	ancestries map[uint32][]byte
	key        crypt.Key
	file       *os.File
	content    *io.SectionReader
}

// OpenBackup reads and verifies a whole backup file. The caller must call Close.
func OpenBackup(path string, key crypt.Key) (*Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	backup := &Backup{key: key, file: file}
	if err := backup.verifyContent(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return backup, nil
}

func (b *Backup) verifyContent() error {
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	b.content = io.NewSectionReader(b.file, 0, info.Size())
	var recordBytes int64
	header, err := readBackup(b.content, b.key, func(chunk *wire.StateChunk) error {
		recordBytes += int64(len(chunk.Records))
		if err := consensus.DecodeRecords(chunk.Records, func(_, _ []byte) error { return nil }); err != nil {
			return link.Errorf(link.CodeCorrupt, "the backup is damaged: %v", err)
		}
		return nil
	})
	if err == nil {
		b.Summary, b.Directory, b.ancestries = summarizeBackup(header, recordBytes), header.Directory, header.Ancestries
	}
	return err
}

// ReadChunks passes each decrypted chunk to visit.
func (b *Backup) ReadChunks(visit func(*wire.StateChunk) error) error {
	_, err := readBackup(b.content, b.key, visit)
	return err
}

// Close closes the file.
func (b *Backup) Close() error { return b.file.Close() }
