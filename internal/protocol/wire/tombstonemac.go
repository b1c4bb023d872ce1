package wire

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// minMACGeneration starts a range of as many values, above every generation of a file and below MinMarkGeneration.
	minMACGeneration = 1 << 61
	fileIDPrefixSize = 8
)

// TombstoneMAC shows that a shard committed the delete or abort of one generation. Any peer can list a tombstone, but
// only a server can compute this. A peer stores it like a Mark, so peers of every release keep it and list it.
type TombstoneMAC struct {
	// FileIDPrefix selects the file IDs to try, because the whole ID does not fit.
	FileIDPrefix [fileIDPrefixSize]byte
	Generation   uint64
	// Acknowledgement is the Mark.Acknowledgement that the delete followed, or zero.
	Acknowledgement uint64
	mac             [16]byte
}

// GetFileIDPrefix returns the TombstoneMAC.FileIDPrefix of a file.
func GetFileIDPrefix(fileID crypt.FileID) [fileIDPrefixSize]byte {
	return [fileIDPrefixSize]byte(fileID[:])
}

// computeTombstoneMAC has 125 bits, since the last 8 bytes are stored as a generation.
func computeTombstoneMAC(key *crypt.Key, volumeID uint64, fileID []byte, generation, acknowledgement uint64) [16]byte {
	message := bytes.Clone(fileID)
	for _, value := range []uint64{volumeID, generation, acknowledgement} {
		message = binary.BigEndian.AppendUint64(message, value)
	}
	mac := key.Derive("tombstone v1", message)
	binary.BigEndian.PutUint64(mac[8:], minMACGeneration+binary.BigEndian.Uint64(mac[8:])%minMACGeneration)
	return [16]byte(mac[:])
}

// AppendTombstoneMACs adds to the manifest entries of dead generations the MACs that their removal order carries.
// It must not get entries that a peer listed. With a nil key it adds none.
func AppendTombstoneMACs(key *crypt.Key, volumeID uint64, files []*FileEntry) []*FileEntry {
	if key == nil {
		return files
	}
	for _, file := range files {
		mac := computeTombstoneMAC(key, volumeID, file.FileId, file.Generation, file.Acknowledgement)
		var fileID crypt.FileID
		copy(fileID[:fileIDPrefixSize], file.FileId)
		binary.BigEndian.PutUint64(fileID[8:], file.Generation)
		binary.BigEndian.PutUint64(fileID[16:], file.Acknowledgement)
		copy(fileID[24:], mac[:8])
		// The MAC also keeps a volume's generations distinct, as the pages of ListFiles require.
		files = append(files, &FileEntry{FileId: fileID[:], Generation: binary.BigEndian.Uint64(mac[8:])})
	}
	return files
}

// DecodeTombstoneMAC returns false unless a listed tombstone has the form of a MAC. It does not verify it.
func DecodeTombstoneMAC(fileID crypt.FileID, generation uint64) (TombstoneMAC, bool) {
	if generation < minMACGeneration || generation >= MinMarkGeneration {
		return TombstoneMAC{}, false
	}
	return TombstoneMAC{
		FileIDPrefix: GetFileIDPrefix(fileID), Generation: binary.BigEndian.Uint64(fileID[8:]), Acknowledgement: binary.BigEndian.Uint64(fileID[16:]),
		mac: [16]byte(binary.BigEndian.AppendUint64(bytes.Clone(fileID[24:]), generation)),
	}, true
}

// IsValid reports whether a server computed m for a file of a volume.
func (m TombstoneMAC) IsValid(key *crypt.Key, volumeID uint64, fileID crypt.FileID) bool {
	expected := computeTombstoneMAC(key, volumeID, fileID[:], m.Generation, m.Acknowledgement)
	return hmac.Equal(m.mac[:], expected[:])
}
