package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

// openListWithContent returns the file's content after it was opened as a list, and the error of that.
func openListWithContent(t *testing.T, content string) (string, error) {
	path := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	list, openErr := openRecoveredFileList(path)
	if openErr == nil {
		openErr = list.file.Close()
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data), openErr
}

func TestFileListLeavesOtherFilesUnchanged(t *testing.T) {
	for _, content := range []string{"\x89backup\x00", "{\"key\": 1}\n", "- 1 ab\nnotes", strings.Repeat("a", 1<<16)} {
		if result, err := openListWithContent(t, content); err == nil || result != content {
			t.Errorf("%.20q became %.20q with the error %v; expected a refusal and no change", content, result, err)
		}
	}
}

func TestFileListAcceptsEveryTruncation(t *testing.T) {
	for _, digest := range []string{"", strings.Repeat("0a", 32)} {
		line := formatRecoveredFile(operator.RecoveredFile{SHA256: digest, Size: 123, FileID: strings.Repeat("b1", 16)})
		for length := 1; length < len(line); length++ {
			content := line + line[:length] + "\n" + line[:length]
			if result, err := openListWithContent(t, content); err != nil || result != content+"\n" {
				t.Errorf("%q became %q with the error %v; expected one more newline", content, result, err)
			}
		}
	}
}
