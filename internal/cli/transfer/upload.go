package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// PlanUpload returns a task for each regular file under directory, and each directory without one. A key is prefix.Key and
// the relative path with slashes; that of a directory ends with one. Symbolic links are reported, not followed.
func (b *Batch) PlanUpload(ctx context.Context, directory string, prefix client.Name) (tasks []Task, err error) {
	b.isUpload = true
	storedObjects := map[string]client.Object{}
	for object, err := range b.archive.ListObjects(ctx, prefix) {
		if b.options.IsDryRun && errors.Is(err, client.ErrNotFound) {
			break // A dry run has not created the bucket.
		}
		if b.isWriteOnly(err) {
			break
		}
		if err != nil {
			return nil, err
		}
		storedObjects[object.Key] = object
	}
	files := b.listLocalFiles(ctx, directory, "")
	if len(files) == 1 && files[0].relativePath == "" && prefix.Key == "" {
		return nil, ctx.Err() // The top of a bucket has no marker.
	}
	keys := make([]string, len(files))
	for index, file := range files {
		keys[index] = prefix.Key + file.relativePath
	}
	b.respellKeys(keys, maps.Keys(storedObjects))
	for index, file := range files {
		if name := (client.Name{Bucket: prefix.Bucket, Key: keys[index]}); strings.HasSuffix(name.Key, "/") {
			tasks = append(tasks, b.makeMarkerTask(file.path, name, storedObjects[name.Key]))
		} else {
			tasks = append(tasks, b.makeFileTask(file.path, file.size, name, storedObjects[name.Key]))
		}
	}
	return tasks, ctx.Err()
}

// localFile is a regular file, or a directory without one. The relativePath of a directory ends with a slash, or is empty.
type localFile struct {
	path, relativePath string
	size               int64
}

func (b *Batch) listLocalFiles(ctx context.Context, directory, relativeDirectory string) (files []localFile) {
	entries, readErr := os.ReadDir(directory)
	if readErr != nil {
		b.recordFailure(directory, readErr)
	}
	for _, entry := range entries {
		localPath, relativePath := fsutil.JoinPath(directory, entry.Name()), relativeDirectory+entry.Name()
		if entry.IsDir() {
			relativePath += "/"
		}
		switch info, err := entry.Info(); {
		case ctx.Err() != nil:
			return nil
		case slices.ContainsFunc(b.options.Exclude, func(pattern glob.Pattern) bool { return pattern.Matches(relativePath) }):
			b.summary.ExcludedCount++
		case err != nil:
			b.recordFailure(localPath, err)
		case entry.IsDir():
			files = append(files, b.listLocalFiles(ctx, localPath, relativePath)...)
		case info.Mode()&fs.ModeSymlink != 0:
			b.RecordIgnored(localPath, "symlink", "it is a symbolic link")
		case !info.Mode().IsRegular():
			b.RecordIgnored(localPath, "special", "it is a device, pipe or socket")
		case isPartialName(entry.Name()):
			b.RecordIgnored(localPath, "partial", "it is an unfinished download")
		default:
			files = append(files, localFile{localPath, relativePath, info.Size()})
		}
	}
	if readErr == nil && len(files) == 0 {
		return []localFile{{directory, relativeDirectory, 0}}
	}
	return files
}

// isWriteOnly reports whether an upload continues without the listing that failed with err. It then sends every file, and the
// gateway refuses to replace any. A dry run would have nothing to compare.
func (b *Batch) isWriteOnly(err error) bool {
	refusal, isResponse := errors.AsType[*client.Error](err)
	return isResponse && refusal.StatusCode == http.StatusForbidden && !b.options.IsDryRun
}

func (b *Batch) makeMarkerTask(directory string, name client.Name, stored client.Object) Task {
	return Task{Path: directory, Run: func(ctx context.Context, _ func(int64)) (bool, error) {
		_, isUnchanged, err := b.uploadContent(ctx, name, stored, strings.NewReader(""), 0, client.PutOptions{ContentType: "application/x-directory"})
		return isUnchanged, err
	}}
}

func (b *Batch) makeFileTask(localPath string, size int64, name client.Name, stored client.Object) Task {
	return Task{localPath, size, func(ctx context.Context, onProgress func(int64)) (bool, error) {
		file, err := os.Open(localPath)
		if err != nil {
			return false, err
		}
		defer file.Close()
		local, err := client.NewLocalFile(file)
		if err != nil {
			return false, err
		}
		if ExceedsItsSize(local) {
			return false, fmt.Errorf("it has more than its reported %d bytes; put it by itself", local.Info.Size())
		}
		_, isUnchanged, err := b.uploadFile(ctx, local, local.Info.ModTime(), name, stored, onProgress)
		return isUnchanged, err
	}}
}

// ExceedsItsSize reports whether a file has content after its reported size, as those in /proc do.
func ExceedsItsSize(file *client.LocalFile) bool {
	// The read fails if the file has grown since, and so does the upload.
	count, _ := file.ReadAt(make([]byte, 1), file.Info.Size())
	return count > 0
}

// UploadFile stores one regular file under a name. modTime is zero if the content has none.
func (b *Batch) UploadFile(ctx context.Context, file *client.LocalFile, modTime time.Time, name client.Name) (object client.Object, isUnchanged bool, err error) {
	// StatObject fails for an absent name while the catalog may have lost names. This listing does not, and the gateway
	// checks again that the upload replaces nothing.
	page, err := b.archive.ListPage(ctx, name.Bucket, client.ListOptions{Prefix: name.Key, Limit: 1})
	if err != nil && !errors.Is(err, client.ErrNotFound) && !b.isWriteOnly(err) {
		return object, false, err
	}
	var stored client.Object
	if len(page.Objects) > 0 && page.Objects[0].Key == name.Key {
		stored = page.Objects[0]
	}
	isUnchanged, err = b.RunOne(ctx, Task{file.Info.Name(), file.Info.Size(), func(ctx context.Context, onProgress func(int64)) (isUnchanged bool, err error) {
		object, isUnchanged, err = b.uploadFile(ctx, file, modTime, name, stored, onProgress)
		return isUnchanged, err
	}})
	return object, isUnchanged, err
}

func (b *Batch) uploadFile(ctx context.Context, file *client.LocalFile, modTime time.Time, name client.Name, stored client.Object, onProgress func(int64),
) (client.Object, bool, error) {
	options := client.PutOptions{ContentType: detectContentType(name.Key, file), ModTime: modTime, OnProgress: onProgress}
	object, isUnchanged, err := b.uploadContent(ctx, name, stored, file, file.Info.Size(), options)
	if err == nil && !b.options.IsDryRun && errors.Is(file.CheckUnmodified(), client.ErrModified) {
		err = fmt.Errorf("%s was modified after it was read; %v has the complete earlier version", file.Info.Name(), name)
	}
	return object, isUnchanged, err
}

// uploadContent takes the object that the name has now, which is zero if it is absent. Content is unchanged only if
// the name has it and its holders prove that they do.
func (b *Batch) uploadContent(ctx context.Context, name client.Name, stored client.Object, content io.ReaderAt, size int64, options client.PutOptions,
) (object client.Object, isUnchanged bool, err error) {
	if options.SHA256, err = b.archive.ComputeUploadHash(ctx, content, size); err != nil {
		return object, false, err
	}
	// To attach known content instead, the gateway would read all of it through the holders' uplinks.
	options.AlwaysSend = true
	if options.SHA256 != stored.SHA256 {
		if stored.SHA256 != "" && !b.options.Overwrite {
			return object, false, ExplainConflict(newConflictError("%v exists with different content", name))
		}
		options.Overwrite = b.options.Overwrite
		object, err = b.putObject(ctx, name, content, size, options)
		return object, false, ExplainConflict(err)
	}
	if object = stored; !b.options.Resend {
		// A dry run confirms only the content, because confirming a name writes it. Proofs by hash need the permission
		// to write to every bucket, which a dry run does not test.
		if !b.options.IsDryRun {
			isUnchanged, err = b.archive.ConfirmObject(ctx, stored)
		} else if isUnchanged, err = b.archive.Confirm(ctx, stored.SHA256); errors.Is(err, client.ErrDenied) {
			isUnchanged, err = true, nil
		}
	}
	if err == nil && !isUnchanged {
		// Without Overwrite, the object keeps its metadata.
		object, err = b.putObject(ctx, name, content, size, options)
	}
	if !b.options.Overwrite {
		return object, isUnchanged, err
	}
	if hasAttributes := object.ContentType == options.ContentType && (options.ModTime.IsZero() || object.ModTime.Equal(options.ModTime)); err == nil && !hasAttributes {
		object.ContentType, object.ModTime, isUnchanged = options.ContentType, options.ModTime, false
		if !b.options.IsDryRun {
			object, err = b.archive.UpdateObject(ctx, object)
		}
	}
	// Another client has written the key since it was listed.
	if errors.Is(err, client.ErrConflict) {
		options.Overwrite = true
		object, err = b.putObject(ctx, name, content, size, options)
	}
	return object, isUnchanged, err
}

// putObject stores content. In a dry run, it only describes the object that it would store.
func (b *Batch) putObject(ctx context.Context, name client.Name, content io.ReaderAt, size int64, options client.PutOptions) (client.Object, error) {
	if b.options.IsDryRun {
		object := client.Object{Name: name, File: client.File{SHA256: options.SHA256, Size: size}, ContentType: options.ContentType, ModTime: options.ModTime}
		return object, names.Name(name).Validate()
	}
	return b.archive.PutObject(ctx, name, content, size, options)
}
