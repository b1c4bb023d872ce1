package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
)

// keySpool keeps a listing in a temporary file, so that a command can delete exactly the keys that its user has confirmed.
type keySpool struct {
	file     *os.File
	keyCount int
}

// spoolKeys reads keys to their end. The caller closes the result, unless there is an error.
func spoolKeys(keys iter.Seq2[string, error]) (*keySpool, error) {
	file, err := os.CreateTemp("", "holdfast-keys-")
	if err != nil {
		return nil, fmt.Errorf("keep the list of keys: %w", err)
	}
	spool, writer := &keySpool{file: file}, bufio.NewWriter(file)
	for key, listErr := range keys {
		if err = listErr; err != nil {
			break
		}
		spool.keyCount++
		_, _ = writer.WriteString(key + "\x00") // Flush returns the error.
	}
	if err = cmp.Or(err, writer.Flush()); err != nil {
		spool.close()
		return nil, err
	}
	return spool, nil
}

func (s *keySpool) listKeys(yield func(string, error) bool) {
	for reader := bufio.NewReader(io.NewSectionReader(s.file, 0, 1<<62)); ; {
		key, err := reader.ReadString(0)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				yield("", err)
			}
			return
		}
		if !yield(key[:len(key)-1], nil) {
			return
		}
	}
}

// close leaves the file after a failure.
func (s *keySpool) close() {
	_ = s.file.Close()
	_ = os.Remove(s.file.Name())
}
