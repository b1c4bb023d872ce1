package storehost

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	// addressesFileName is the file in the store's directory with its latest advertised addresses, one in a line, the current one last.
	addressesFileName  = "addresses"
	maxFormerAddresses = 8
)

// recordAddress adds address to the store's directory, and returns the addresses that it had before, even if the write fails.
func recordAddress(directory, address string) (former []string, err error) {
	path := filepath.Join(directory, addressesFileName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	former = slices.DeleteFunc(strings.Fields(strings.ToValidUTF8(string(content), "")), func(other string) bool { return other == address })
	former = former[max(0, len(former)-maxFormerAddresses):]
	if next := strings.Join(slices.Concat(former, []string{address}), "\n") + "\n"; next != string(content) {
		return former, fsutil.WriteFileAtomic(path, []byte(next), 0o600)
	}
	return former, nil
}
