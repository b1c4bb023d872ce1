package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const maxCachedDirectories = 4096

// outputTree is the output directory of a batch.
type outputTree struct {
	root *os.Root
	// directories has the result of creating each recent directory. Only planning uses it.
	directories map[string]error
	// partials has those of the directories that existed. It does not change after planning.
	partials privatePartials
	// commitMutex makes the check of a final name and the rename to it one step.
	commitMutex sync.Mutex
}

// aliasGroup serializes the paths that a filesystem may take for one, as macOS does with "a" and "A".
type aliasGroup struct {
	foldedPath string
	mutex      sync.Mutex
	// paths are those that hold a key of this batch.
	paths []string
}

// foldPath removes the differences that some filesystem ignores: case, normalization, and final dots and spaces.
func foldPath(path string) string {
	elements := strings.Split(strings.ToLower(strings.ToUpper(norm.NFD.String(path))), string(filepath.Separator))
	for index := range elements {
		elements[index] = strings.TrimRight(elements[index], ". ")
	}
	return strings.Join(elements, "/")
}

// PlanDownload creates the directories for objects in root, and has a task for each file. A path is the key without prefix.
func (b *Batch) PlanDownload(root *os.Root, prefix string, objects iter.Seq2[client.Object, error]) (plan Plan, err error) {
	b.isRepeatable = true
	// A key of files is a folded path and the path, with a NUL between them, so the members of an aliasGroup are adjacent.
	tree, files := &outputTree{root: root, directories: map[string]error{}, partials: privatePartials{}}, b.newTable()
	tree.partials.scanDirectory(root, ".")
	for object, err := range objects {
		if err != nil {
			return plan, err
		}
		path, isDirectory, err := convertKey(strings.TrimPrefix(object.Key, prefix), object.Size)
		if err == nil && isDirectory {
			err = tree.createDirectory(path)
		} else if err == nil {
			err = tree.createDirectory(filepath.Dir(path))
		}
		if err != nil {
			b.recordFailure(object.String(), err)
		} else if !isDirectory {
			files.Set(foldPath(path)+"\x00"+path, b.encodeObject(object))
			plan.countTask(object.Size)
		}
	}
	plan.tasks = func(yield func(Task) bool) {
		var group *aliasGroup
		for key, value := range files.Scan("") {
			foldedPath, path, _ := strings.Cut(key, "\x00")
			if group == nil || group.foldedPath != foldedPath {
				group = &aliasGroup{foldedPath: foldedPath}
			}
			if !yield(b.makeDownloadTask(tree, group, path, b.decodeObject(value))) {
				return
			}
		}
	}
	return plan, b.checkTables()
}

func (b *Batch) makeDownloadTask(tree *outputTree, group *aliasGroup, path string, object client.Object) Task {
	return Task{object.String(), object.Size, func(ctx context.Context, onProgress func(int64)) (bool, error) {
		group.mutex.Lock()
		defer group.mutex.Unlock()
		isUnchanged, err := b.downloadIntoTree(ctx, tree, group.paths, path, object, onProgress)
		if err == nil {
			group.paths = append(group.paths, path)
			tree.partials.removeRedundant(tree.root, path, object.File)
		}
		return isUnchanged, err
	}}
}

// convertKey returns the local path of a relative key. An empty object whose key ends with a slash is a directory.
func convertKey(key string, size int64) (path string, isDirectory bool, err error) {
	if key == "" && size == 0 {
		return ".", true, nil
	}
	if size == 0 {
		key, isDirectory = strings.CutSuffix(key, "/")
	}
	if path, err = filepath.Localize(key); err != nil || key == "." || isPartialName(filepath.Base(path)) {
		return "", false, errors.New("the key is no safe relative path on this system; get it alone, to standard output or to an existing file")
	}
	return path, isDirectory, nil
}

func (t *outputTree) createDirectory(path string) error {
	err, isKnown := t.directories[path]
	if isKnown || path == "." {
		return err
	}
	if len(t.directories) >= maxCachedDirectories {
		clear(t.directories)
	}
	if err = t.createDirectory(filepath.Dir(path)); err == nil {
		if err = t.root.Mkdir(path, 0o777); errors.Is(err, fs.ErrExist) {
			var info fs.FileInfo
			if info, err = t.root.Lstat(path); err == nil && !info.IsDir() {
				err = newConflictError("%s is a file or symbolic link; expected a directory", fsutil.JoinPath(t.root.Name(), path))
			} else if err == nil {
				t.partials.scanDirectory(t.root, path)
			}
		}
	}
	t.directories[path] = err
	return err
}

func (b *Batch) downloadIntoTree(ctx context.Context, tree *outputTree, aliases []string, path string, object client.Object, onProgress func(int64),
) (isUnchanged bool, err error) {
	root, fullPath := tree.root, fsutil.JoinPath(tree.root.Name(), path)
	existing, err := root.Lstat(path)
	if err == nil {
		if !existing.Mode().IsRegular() {
			return false, newConflictError("%s is a directory, symbolic link or special file; expected a regular file", fullPath)
		}
		for _, alias := range aliases {
			if other, err := root.Lstat(alias); err == nil && os.SameFile(existing, other) || !areListedApart(root, path, alias) {
				return false, newConflictError("%s and %s are one file on this filesystem", fullPath, alias)
			}
		}
		if isUnchanged, err = hasContent(ctx, root, path, existing, object.File); isUnchanged || err != nil {
			return isUnchanged, err
		}
		if !b.options.Overwrite {
			return false, ExplainConflict(newConflictError("%s exists with different content", fullPath))
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return false, b.writeFile(ctx, root, path, existing, object, onProgress, func(partialPath string) error {
		tree.commitMutex.Lock()
		defer tree.commitMutex.Unlock()
		if _, err := root.Lstat(path); err == nil && existing == nil {
			return newConflictError("%s was created during its download", fullPath)
		}
		return root.Rename(partialPath, path)
	})
}

// areListedApart reports whether the directory in which two paths diverge lists both spellings. Some filesystems give
// each spelling of one file its own inode number.
func areListedApart(root *os.Root, first, second string) bool {
	firstElements, secondElements := strings.Split(first, string(filepath.Separator)), strings.Split(second, string(filepath.Separator))
	index := 0
	for index < len(firstElements)-1 && firstElements[index] == secondElements[index] {
		index++
	}
	directory, err := root.Open(filepath.Join(".", filepath.Join(firstElements[:index]...)))
	if err != nil {
		return false
	}
	defer directory.Close()
	entryNames, _ := directory.Readdirnames(0) // After an error, a name is missing.
	return slices.Contains(entryNames, firstElements[index]) && slices.Contains(entryNames, secondElements[index])
}

// DownloadFile writes an object to path, which is a result of fsutil.ResolvePath, and replaces a regular file there.
// object needs only its File.
func (b *Batch) DownloadFile(ctx context.Context, object client.Object, path string) (isUnchanged bool, err error) {
	directory, baseName := fsutil.SplitPath(path)
	root, err := os.OpenRoot(directory)
	if err != nil {
		return false, fmt.Errorf("write %s: %w", path, err)
	}
	defer root.Close()
	partials := privatePartials{}
	partials.scanDirectory(root, ".")
	defer func() {
		if err == nil {
			partials.removeRedundant(root, baseName, object.File)
		}
	}()
	return b.RunOne(ctx, Task{path, object.Size, func(ctx context.Context, onProgress func(int64)) (bool, error) {
		existing, err := root.Stat(baseName)
		if err == nil {
			// An unreadable file can still be replaced.
			if isUnchanged, _ := hasContent(ctx, root, baseName, existing, object.File); isUnchanged {
				return true, nil
			}
		}
		return false, b.writeFile(ctx, root, baseName, existing, object, onProgress, func(partialPath string) error { return root.Rename(partialPath, baseName) })
	}})
}

func hasContent(ctx context.Context, root *os.Root, path string, info fs.FileInfo, expected client.File) (bool, error) {
	if info.Size() != expected.Size {
		return false, nil
	}
	file, err := root.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	hash, err := client.ComputeHash(ctx, file, expected.Size)
	return strings.EqualFold(hash, expected.SHA256), err
}
