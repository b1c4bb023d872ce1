package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// shrinkingFile is truncated after each byte that Read returns.
type shrinkingFile struct{ file *os.File }

func (f shrinkingFile) Stat() (os.FileInfo, error) { return f.file.Stat() }

func (f shrinkingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

func (f shrinkingFile) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer[:1])
	if err == nil {
		err = os.Truncate(f.file.Name(), 1)
	}
	return count, err
}

func TestPutRefusesRedirectedFileThatChanges(t *testing.T) {
	startFakeGateway(t)
	path := filepath.Join(t.TempDir(), "tape")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(testContent), 0o600))
	file, err := os.Open(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	var output strings.Builder
	root := NewRootCommand()
	root.SetIn(shrinkingFile{file})
	root.SetOut(&output)
	root.SetErr(&output)
	if code := cliutil.Execute(t.Context(), root, []string{"put", "-"}); code != cliutil.ExitFailure || !strings.Contains(output.String(), "modified") {
		t.Errorf("put exited with %d and printed %q; expected a failure that names the modification", code, &output)
	}
}
