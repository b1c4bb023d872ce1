package filebrowser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// A gateway holds the list of each archive that it sends, so these bound its memory.
const (
	maxConcurrentArchives = 16
	maxArchiveEntries     = 20_000
	maxArchiveNameBytes   = 16 << 20
)

var errArchiveTooLarge = errors.New("too many files for one ZIP archive")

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
			entry := archiveEntry{modTime: cmp.Or(object.GetModTime(), time.UnixMilli(object.ModifiedMs))}
			if object.Size > 0 || !strings.HasSuffix(listed.Key, "/") {
				entry.content = names.SliceObject(object, 0, object.Size)
			}
			entry.path, options.After = namer.choosePath(root+"/"+listed.Key[len(prefix.Key):], entry.content == nil), listed.Key
			if entries = append(entries, entry); len(entries) > maxArchiveEntries || namer.byteCount > maxArchiveNameBytes {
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

// useArchive calls use with the entries and the length of the archive of a prefix.
func (h *handler) useArchive(ctx context.Context, prefix names.Name, credential *auth.Credential, use func([]archiveEntry, int64) error) error {
	if prefix.Key != "" && !strings.HasSuffix(prefix.Key, "/") {
		return fmt.Errorf("%w: key is %.200q; expected a prefix that is empty or ends with a slash", errInvalidRequest, prefix.Key)
	}
	if err := credential.Authorize(auth.ActionList|auth.ActionRead, auth.Prefix(prefix.Bucket, prefix.Key)); err != nil {
		return err
	}
	if !h.archives.TryAcquire(1) {
		return fmt.Errorf("%w: this gateway is sending its limit of %d ZIP archives", gateway.ErrOverloaded, maxConcurrentArchives)
	}
	defer h.archives.Release(1)
	entries, err := h.listEntries(ctx, prefix)
	if err != nil {
		return err
	}
	length, err := measureArchive(entries)
	if err != nil {
		return err
	}
	return use(entries, length)
}

// issueArchiveTicket lists the archive, so that the page can show its size, or why there is none.
func (h *handler) issueArchiveTicket(request *http.Request, credential *auth.Credential) (any, error) {
	issued := newTicket(archivePath, request, credential)
	result := issuedTicket{URL: issued.formatURL(credential)}
	err := h.useArchive(request.Context(), issued.name, credential, func(entries []archiveEntry, length int64) error {
		for _, entry := range entries {
			if entry.content != nil {
				result.FileCount++
			}
		}
		result.Size = length
		return nil
	})
	return result, err
}

// archiveResponse sends its header with the first byte, so that a failure before that is an error status.
type archiveResponse struct {
	writer    http.ResponseWriter
	body      *httpbody.Writer
	fileName  string
	length    int64
	isStarted bool
}

func (r *archiveResponse) startResponse() {
	if !r.isStarted {
		header := r.writer.Header()
		header.Set("Content-Type", "application/zip")
		header.Set("Content-Length", strconv.FormatInt(r.length, 10))
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": r.fileName}))
		// nginx would otherwise read ahead of the client, onto its disk.
		header.Set("X-Accel-Buffering", "no")
		r.isStarted = true
		r.body.WriteHeader(http.StatusOK)
	}
}

func (r *archiveResponse) Write(data []byte) (int, error) {
	r.startResponse()
	// The wait for holders that follows is not the client's.
	defer r.body.ClearDeadline()
	return r.body.Write(data)
}

func (h *handler) serveArchive(writer http.ResponseWriter, request *http.Request, presented ticket, credential *auth.Credential) error {
	ctx, response := admission.WithForwardedClient(request), &archiveResponse{writer: writer, body: httpbody.NewWriter(writer, request, httpbody.DefaultStallTimeout)}
	response.body.ClearDeadline()
	err := h.useArchive(ctx, presented.name, credential, func(entries []archiveEntry, length int64) error {
		root, _, _ := strings.Cut(entries[0].path, "/")
		if response.fileName, response.length = root+".zip", length; request.Method == http.MethodHead {
			response.startResponse()
			return nil
		}
		return writeArchive(ctx, response, entries, h.Names.Stream)
	})
	if !response.isStarted {
		return err
	}
	if response.body.ExtendDeadline(0); err != nil {
		h.Logger.Warn("ZIP archive aborted", "bucket", presented.name.Bucket, "prefix", presented.name.Key, "error", err)
		// An HTTP/1 server closes the connection after a short body. An HTTP/2 server would end the stream normally, unless a deadline resets it.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Unix(1, 0))
	}
	return nil
}
