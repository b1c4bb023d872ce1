package fsutil

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxTextFileBytes = 1 << 20

// ReadTextFile reads a small file that a user may have edited or redirected. It removes a byte order mark, and converts
// UTF-16 with one, which Windows PowerShell writes, to UTF-8.
func ReadTextFile(path string) ([]byte, error) { return ReadLimitedTextFile(path, maxTextFileBytes) }

// ReadLimitedTextFile is ReadTextFile for a text of up to maxBytes.
func ReadLimitedTextFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), int64(maxBytes)+1))
	if len(text) > maxBytes {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, maxBytes)
	}
	return text, err
}
