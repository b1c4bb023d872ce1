package pack

import (
	"bytes"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) expectProof(file testFile, offset, length int, expected link.Code) {
	f.t.Helper()
	nonce := wire.NewProofNonce()
	digest, err := f.Prove(&wire.ProveRequest{VolumeId: f.volumeID, File: file.getEntry(), Offset: int64(offset), Length: int64(length), Nonce: nonce})
	if f.expectCode(err, expected); err == nil {
		f.expectTrue(bytes.Equal(digest, wire.ComputeProof(nonce, file.data[offset:][:length])), "the proof of %d bytes from %d is wrong", length, offset)
	}
}

func TestProofNeedsUndamagedCopyOfItsGeneration(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 2, wire.PartSize+100)
	f.expectProof(file, 0, 1, link.CodeNotFound)
	f.storeFiles(file)
	f.expectProof(file, 0, wire.PartSize, link.CodeOK)
	f.expectProof(file, wire.PartSize+1, 99, link.CodeOK)
	f.expectProof(file, 0, wire.PartSize+1, link.CodeInvalid)
	f.expectProof(makeFile(1, 3, len(file.data)), 0, 1, link.CodeNotFound)
	_, err := f.Prove(&wire.ProveRequest{VolumeId: f.volumeID})
	f.expectCode(err, link.CodeInvalid)

	f.damageFile(file, wire.PartSize)
	f.expectProof(file, wire.PartSize, 100, link.CodeCorrupt)
	f.expectProof(file, 0, 1, link.CodeCorrupt)
	f.storeFiles(file)
	f.expectProof(file, wire.PartSize, 100, link.CodeOK)
}

func TestProofDetectsDeletedPack(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	f.expectProof(file, 0, 100, link.CodeOK)
	version := f.GetHealth().InventoryVersion
	f.expectCode(f.disk.Remove(f.getPack(f.volumeID).path), link.CodeOK)
	f.expectProof(file, 0, 100, link.CodeNotFound)
	f.expectTrue(f.GetHealth().InventoryVersion > version, "inventory_version stayed at %d", version)
	f.storeFiles(file)
	f.restart()
	f.expectProof(file, 0, 100, link.CodeOK)
}

// A proof that holds activateMu while it waits for a commit makes each further proof wait for a later commit.
func TestProofOfUnchangedPackTakesNoExclusiveLock(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	p, finished := f.getPack(f.volumeID), make(chan error, 1)
	p.activateMu.Lock()
	defer p.activateMu.Unlock()
	go func() { finished <- f.checkCopy(f.volumeID, file.getEntry()) }()
	select {
	case err := <-finished:
		f.expectCode(err, link.CodeOK)
	case <-time.After(30 * time.Second):
		t.Error("the proof waits for activateMu")
	}
}
