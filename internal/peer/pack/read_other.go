//go:build !linux

package pack

import "os"

type osFile struct{ *os.File }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFile) ReadCached([]byte, int64) bool { return false }
