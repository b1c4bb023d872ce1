package wire

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

func FuzzDecodeTombstoneMAC(f *testing.F) {
	key, fileID := &crypt.Key{1}, crypt.FileID{2}
	stored := AppendTombstoneMACs(key, 3, []*FileEntry{{FileId: fileID[:], Generation: 4, Acknowledgement: 5}})[1]
	f.Add(stored.FileId, stored.Generation)
	f.Add(stored.FileId, stored.Generation^1)
	for index := range stored.FileId {
		changed := crypt.FileID(stored.FileId)
		changed[index] ^= 1
		f.Add(changed[:], stored.Generation)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, generation uint64) {
		listed, err := crypt.ParseFileID(encoded)
		if err != nil {
			return
		}
		mac, isMAC := DecodeTombstoneMAC(listed, generation)
		isAccepted := isMAC && mac.FileIDPrefix == GetFileIDPrefix(fileID) && mac.IsValid(key, 3, fileID)
		if isStored := listed == crypt.FileID(stored.FileId) && generation == stored.Generation; isAccepted != isStored {
			t.Fatalf("%x and %d are accepted: %t; expected %t", encoded, generation, isAccepted, isStored)
		}
	})
}
