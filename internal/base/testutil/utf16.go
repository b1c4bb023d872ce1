package testutil

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// WriteUTF16File writes text as the redirection operator of Windows PowerShell does, and returns the path.
func WriteUTF16File(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "utf16.txt")
	data, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(text + "\r\n"))
	RequireNoError(t, err)
	RequireNoError(t, os.WriteFile(path, data, 0o600))
	return path
}
