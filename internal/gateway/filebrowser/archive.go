package filebrowser

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// A gateway holds each list until it is sent, so these bound its memory.
const (
	maxConcurrentArchives = 16
	maxArchiveEntries     = 20_000
	maxArchiveNameBytes   = 16 << 20
)

var errArchiveTooLarge = errors.New("too many files for one ZIP archive")

// archiveEntry is a file of a ZIP archive, or a directory if Path ends with a slash.
type archiveEntry struct {
	// Path is safe to extract, and differs from that of every other entry on any system.
	Path    string    `json:"archive_path"`
	Key     string    `json:"key"`
	SHA256  string    `json:"sha256"`
	Size    int64     `json:"size"`
	ModTime time.Time `json:"mod_time"`
}

// describeArchive returns the entries from which the page builds the archive of a prefix.
func (h *handler) describeArchive(request *http.Request, credential *auth.Credential) (any, error) {
	prefix := names.Name{Bucket: request.URL.Query().Get("bucket"), Key: request.URL.Query().Get("key")}
	if prefix.Key != "" && !strings.HasSuffix(prefix.Key, "/") {
		return nil, fmt.Errorf("%w: key is %.200q; expected a prefix that is empty or ends with a slash", errInvalidRequest, prefix.Key)
	}
	if err := credential.Authorize(auth.ActionList|auth.ActionRead, auth.Prefix(prefix.Bucket, prefix.Key)); err != nil {
		return nil, err
	}
	if !h.archives.TryAcquire(1) {
		return nil, fmt.Errorf("%w: this gateway is listing its limit of %d ZIP archives", gateway.ErrOverloaded, maxConcurrentArchives)
	}
	// The request's context ends after the list was sent.
	context.AfterFunc(request.Context(), func() { h.archives.Release(1) })
	return h.listEntries(request.Context(), prefix)
}

// listEntries returns the objects under a prefix, with the content that each has now.
func (h *handler) listEntries(ctx context.Context, prefix names.Name) (entries []archiveEntry, err error) {
	namer, options := newEntryNamer(), names.ListOptions{Prefix: prefix.Key, Limit: names.MaxListEntries}
	// The archive has one directory at its top, so its extraction scatters nothing.
	root := path.Base("/" + prefix.Bucket + "/" + strings.TrimSuffix(prefix.Key, "/"))
	for page := (names.Page{IsTruncated: true}); page.IsTruncated; {
		if page, err = h.Names.ListObjects(ctx, prefix.Bucket, options); err != nil {
			return nil, err
		}
		for _, listed := range page.Entries {
			object := listed.Object
			entries = append(entries, archiveEntry{
				Path: namer.choosePath(root+"/"+listed.Key[len(prefix.Key):], object.Size == 0 && strings.HasSuffix(listed.Key, "/")),
				Key:  listed.Key, SHA256: hex.EncodeToString(object.Sha256), Size: object.Size,
				ModTime: cmp.Or(object.GetModTime(), time.UnixMilli(object.ModifiedMs)),
			})
			if options.After = listed.Key; len(entries) > maxArchiveEntries || namer.byteCount > maxArchiveNameBytes {
				return nil, fmt.Errorf("%w: the limits are %d files and %d bytes for their names; download the folders inside, or use holdfast get",
					errArchiveTooLarge, maxArchiveEntries, maxArchiveNameBytes)
			}
		}
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("%w: none starts with %v", names.ErrNoObject, prefix)
	}
	return entries, nil
}
