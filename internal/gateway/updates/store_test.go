package updates

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGatewayFetchesMissingAndDamagedArchives(t *testing.T) {
	directories, gateways := []string{t.TempDir(), t.TempDir(), t.TempDir()}, []link.Caller{}
	for _, directory := range directories {
		mux := link.NewMux()
		RegisterHandlers(mux, directory, func() []link.Caller { return gateways })
		gateways = append(gateways, mux)
	}
	storeArchive := func(content []byte, digest release.Digest) error {
		_, _, err := wire.StoreArchive.CallWithPayload(t.Context(), gateways[2], &wire.ArchivePart{Sha256: digest[:], IsLast: true}, content)
		return err
	}
	content := make([]byte, 2*release.PartBytes+1)
	_, _ = rand.Read(content)
	digest := sha256.Sum256(content)
	expectDownload := func(expected link.Code) {
		t.Helper()
		var actual bytes.Buffer
		if err := release.DownloadArchive(t.Context(), wire.ReadArchive, gateways[0], digest, &actual); link.GetCode(err) != expected || err == nil && !bytes.Equal(actual.Bytes(), content) {
			t.Fatalf("the download returned %d bytes and %v; expected code %v", actual.Len(), err, expected)
		}
	}
	if storeArchive(content[1:], digest) == nil {
		t.Fatal("the gateway stored an archive with another checksum")
	}
	expectDownload(link.CodeNotFound)
	testutil.RequireNoError(t, storeArchive(content, digest))
	expectDownload(link.CodeOK)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(directories[0], hex.EncodeToString(digest[:])), 100))
	expectDownload(link.CodeOK)

	for index := range byte(2 * maxFileCount) {
		testutil.RequireNoError(t, storeArchive([]byte{index}, sha256.Sum256([]byte{index})))
	}
	if entries, err := os.ReadDir(directories[2]); len(entries) != maxFileCount {
		t.Errorf("the gateway keeps %d files, %v; expected %d", len(entries), err, maxFileCount)
	}
	if _, err := wire.ReadArchive.Call(t.Context(), gateways[0], &wire.ArchivePart{Sha256: []byte("../key")}); link.GetCode(err) != link.CodeInvalid {
		t.Errorf("a read with a short checksum returned %v", err)
	}
}
