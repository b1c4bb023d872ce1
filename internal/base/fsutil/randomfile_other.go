//go:build !linux

package fsutil

import "os"

// RandomFile is a file that is read at random offsets. The methods of its zero value fail.
type RandomFile struct{ *os.File }

// OpenRandomFile is os.OpenFile for a private file.
func OpenRandomFile(path string, flags int) (RandomFile, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	return RandomFile{file}, err
}

// ReadCached returns false, because only Linux can tell that a read would not wait.
func (RandomFile) ReadCached([]byte, int64) bool { return false }
