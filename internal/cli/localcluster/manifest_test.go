package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestManifestMayHaveByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), ManifestFileName)
	testutil.RequireNoError(t, os.WriteFile(path, []byte("\ufeff{\"gateways\": [\"http://gateway\"]}\r\n"), 0o600))
	if manifest, err := LoadManifest(path); err != nil || len(manifest.Gateways) != 1 {
		t.Errorf("the manifest is %+v, with the error %v; expected one gateway", manifest, err)
	}
}
