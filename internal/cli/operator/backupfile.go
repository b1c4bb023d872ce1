package operator

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A backup file is backupMagic, a 4-byte big-endian version, the key's fingerprint, a wire.BackupHeader, every group's
// wire.StateChunk values in order, and the HMAC-SHA-256 of all that. Each message follows its varint length.
const (
	backupMagic     = "HFBACKUP"
	backupVersion   = 1
	fingerprintSize = 8
	preambleSize    = len(backupMagic) + 4 + fingerprintSize
)

func makePreamble(key crypt.Key) []byte {
	fingerprint := key.Derive("backup fingerprint v1", nil)
	return append(binary.BigEndian.AppendUint32([]byte(backupMagic), backupVersion), fingerprint[:fingerprintSize]...)
}

func newBackupMAC(key crypt.Key) hash.Hash {
	macKey := key.Derive("backup checksum v1", nil)
	return hmac.New(sha256.New, macKey[:])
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

// writeBackup writes a backup file with the chunks that produce passes to its argument.
func writeBackup(output io.Writer, key crypt.Key, header *wire.BackupHeader, produce func(write func(*wire.StateChunk) error) error) error {
	mac := newBackupMAC(key)
	writer := io.MultiWriter(output, mac)
	if _, err := writer.Write(makePreamble(key)); err != nil {
		return err
	}
	if _, err := protodelim.MarshalTo(writer, header); err != nil {
		return err
	}
	err := produce(func(chunk *wire.StateChunk) error {
		_, err := protodelim.MarshalTo(writer, chunk)
		return err
	})
	if err == nil {
		_, err = output.Write(mac.Sum(nil))
	}
	return err
}

// readBackup passes each chunk of a backup file to visit. The chunks are authentic only if it then returns no error.
func readBackup(input *io.SectionReader, key crypt.Key, visit func(*wire.StateChunk) error) (*wire.BackupHeader, error) {
	mac, bodySize := newBackupMAC(key), input.Size()-sha256.Size
	reader := bufio.NewReader(io.TeeReader(io.NewSectionReader(input, 0, max(bodySize, 0)), mac))
	if err := checkPreamble(reader, key); err != nil {
		return nil, err
	}
	readMessage := func(message proto.Message) error {
		if err := (protodelim.UnmarshalOptions{MaxSize: link.MaxMessageSize}).UnmarshalFrom(reader, message); err != nil {
			return link.Errorf(link.CodeCorrupt, "the backup is truncated or damaged: %v", err)
		}
		return nil
	}
	header := &wire.BackupHeader{}
	if err := readMessage(header); err != nil {
		return nil, err
	}
	for groupID, sequence := uint32(0), uint64(0); int(groupID) < len(header.Directory.GetGroups()); {
		chunk := &wire.StateChunk{}
		if err := readMessage(chunk); err != nil {
			return nil, err
		}
		if chunk.GroupId != groupID || chunk.Sequence != sequence {
			return nil, link.Errorf(link.CodeCorrupt, "the backup is damaged: chunk %d of group %d is missing", sequence, groupID)
		}
		if err := visit(chunk); err != nil {
			return nil, err
		}
		if sequence++; chunk.Last {
			groupID, sequence = groupID+1, 0
		}
	}
	checksum := make([]byte, sha256.Size)
	if _, err := input.ReadAt(checksum, bodySize); err != nil {
		return nil, err
	}
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) || !hmac.Equal(checksum, mac.Sum(nil)) {
		return nil, link.Errorf(link.CodeCorrupt, "the backup is damaged: its checksum does not match")
	}
	return header, nil
}

func checkPreamble(reader io.Reader, key crypt.Key) error {
	preamble := make([]byte, preambleSize)
	if _, err := io.ReadFull(reader, preamble); err != nil || !bytes.HasPrefix(preamble, []byte(backupMagic)) {
		return link.Errorf(link.CodeCorrupt, "the file is not the output of holdfast backup")
	}
	if version := binary.BigEndian.Uint32(preamble[len(backupMagic):]); version != backupVersion {
		return fmt.Errorf("the backup has format version %d; this program reads version %d", version, backupVersion)
	}
	if !bytes.Equal(preamble, makePreamble(key)) {
		return link.Errorf(link.CodeDenied, "the backup was made with another cluster key; pass the cluster file of its cluster")
	}
	return nil
}
