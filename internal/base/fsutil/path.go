package fsutil

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// ErrDescriptorPath means that a path such as /dev/stdout stands for an open descriptor, which no rename can replace.
var ErrDescriptorPath = errors.New("the path names an open descriptor")

var descriptorDirectoryPattern = regexp.MustCompile(`^(/dev|/proc/\d+(/task/\d+)?)/fd$`)

// JoinPath appends name to directory. Unlike filepath.Join it removes no "..", which after a symbolic link leads to
// the parent of the link's target.
func JoinPath(directory, name string) string {
	switch {
	case directory == "" || directory == ".":
		return name
	case os.IsPathSeparator(directory[len(directory)-1]) || len(directory) == 2 && directory == filepath.VolumeName(directory):
		return directory + name
	}
	return directory + string(filepath.Separator) + name
}

// SplitPath is filepath.Split with "." for an empty directory. Unlike filepath.Dir it removes no "..".
func SplitPath(path string) (directory, name string) {
	directory, name = filepath.Split(path)
	return cmp.Or(directory, "."), name
}

// ResolvePath follows the symbolic links at the end of path, and so returns the entry that a rename must replace. That
// need not exist, unless a link leads to it.
func ResolvePath(path string) (string, error) {
	for linkCount := range maxLinkCount {
		directory, name := SplitPath(path)
		if resolved, err := filepath.EvalSymlinks(directory); err == nil && descriptorDirectoryPattern.MatchString(resolved) {
			return filepath.Join(resolved, name), ErrDescriptorPath
		}
		info, err := os.Lstat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist) && linkCount > 0:
			return "", fmt.Errorf("it is a symbolic link to %s, which does not exist", path)
		case errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&fs.ModeSymlink == 0:
			return path, nil
		case err != nil:
			return "", err
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = JoinPath(directory, path)
		}
	}
	return "", fmt.Errorf("it leads through more than %d symbolic links", maxLinkCount)
}
