package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
)

// PlanUpload returns a task for each regular file and each empty directory under directory. A key is prefix.Key and
// the relative path with slashes; that of an empty directory ends with one. Symbolic links are reported, not followed.
func (b *Batch) PlanUpload(ctx context.Context, directory string, prefix client.Name) (tasks []Task, err error) {
	storedHashes := map[string]string{}
	for object, err := range b.archive.ListObjects(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		storedHashes[object.Key] = object.SHA256
	}
	var walk func(directory, keyPrefix string)
	walk = func(directory, keyPrefix string) {
		entries, err := os.ReadDir(directory)
		if err != nil {
			b.recordFailure(directory, err)
		} else if len(entries) == 0 && keyPrefix != "" {
			tasks = append(tasks, b.makeMarkerTask(directory, client.Name{Bucket: prefix.Bucket, Key: keyPrefix}, storedHashes[keyPrefix]))
		}
		for _, entry := range entries {
			localPath, name := filepath.Join(directory, entry.Name()), client.Name{Bucket: prefix.Bucket, Key: keyPrefix + entry.Name()}
			switch info, err := entry.Info(); {
			case ctx.Err() != nil:
				return
			case err != nil:
				b.recordFailure(localPath, err)
			case info.IsDir():
				walk(localPath, name.Key+"/")
			case info.Mode()&fs.ModeSymlink != 0:
				b.recordIgnored(localPath, "symlink", "it is a symbolic link")
			case !info.Mode().IsRegular():
				b.recordIgnored(localPath, "special", "it is a device, pipe or socket")
			case isPartialName(entry.Name()):
				b.recordIgnored(localPath, "partial", "it is an unfinished download")
			default:
				tasks = append(tasks, b.makeFileTask(localPath, info.Size(), name, storedHashes[name.Key]))
			}
		}
	}
	walk(directory, prefix.Key)
	return tasks, ctx.Err()
}

func (b *Batch) makeMarkerTask(directory string, name client.Name, storedHash string) Task {
	return Task{Path: directory, Run: func(ctx context.Context, _ func(int64)) (isUnchanged bool, err error) {
		if isUnchanged = storedHash != "" && !b.options.Resend; !isUnchanged {
			_, err = b.archive.PutObject(ctx, name, strings.NewReader(""), 0, client.PutOptions{ContentType: "application/x-directory"})
		}
		return isUnchanged, err
	}}
}

func (b *Batch) makeFileTask(localPath string, size int64, name client.Name, storedHash string) Task {
	return Task{localPath, size, func(ctx context.Context, onProgress func(int64)) (bool, error) {
		file, err := os.Open(localPath)
		if err != nil {
			return false, err
		}
		defer file.Close()
		_, isUnchanged, err := b.uploadFile(ctx, file, name, storedHash, onProgress)
		return isUnchanged, err
	}}
}

// UploadFile stores one regular file under a name, unless the name already has its content.
func (b *Batch) UploadFile(ctx context.Context, file *os.File, size int64, name client.Name) (object client.Object, isUnchanged bool, err error) {
	stored, err := b.archive.StatObject(ctx, name)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return object, false, err
	}
	isUnchanged, err = b.RunOne(ctx, Task{file.Name(), size, func(ctx context.Context, onProgress func(int64)) (isUnchanged bool, err error) {
		object, isUnchanged, err = b.uploadFile(ctx, file, name, stored.SHA256, onProgress)
		return isUnchanged, err
	}})
	if isUnchanged {
		object = stored
	}
	return object, isUnchanged, err
}

// uploadFile takes the hash that the name has now, which is empty if it is absent.
func (b *Batch) uploadFile(ctx context.Context, file *os.File, name client.Name, storedHash string, onProgress func(int64),
) (object client.Object, isUnchanged bool, err error) {
	info, err := file.Stat()
	if err != nil {
		return object, false, err
	}
	hash, err := b.archive.ComputeUploadHash(ctx, file, info.Size())
	if err == nil {
		err = checkUnmodified(file, info)
	}
	switch {
	case err != nil || (hash == storedHash && !b.options.Resend):
		return object, err == nil, err
	case storedHash != "" && hash != storedHash && !b.options.Overwrite:
		return object, false, ExplainConflict(newConflictError("%v exists with different content", name))
	}
	object, err = b.archive.PutObject(ctx, name, file, info.Size(), client.PutOptions{
		ContentType: detectContentType(name.Key, file), ModTime: info.ModTime(), Overwrite: b.options.Overwrite, SHA256: hash, OnProgress: onProgress,
	})
	if modification := checkUnmodified(file, info); modification != nil {
		err = modification
	}
	return object, false, ExplainConflict(err)
}

func checkUnmodified(file *os.File, before fs.FileInfo) error {
	after, err := file.Stat()
	if err == nil && (after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime())) {
		err = fmt.Errorf("%s was modified while it was read", file.Name())
	}
	return err
}

// detectContentType uses the key's extension if the system knows it, and otherwise the first bytes.
func detectContentType(key string, content io.ReaderAt) string {
	if contentType := mime.TypeByExtension(path.Ext(key)); contentType != "" {
		return contentType
	}
	var head [512]byte
	// The upload reports a read error.
	count, _ := content.ReadAt(head[:], 0)
	return http.DetectContentType(head[:count])
}
