package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Headers of the requests and responses for objects.
const (
	// SHA256Header has the content's hash. A gateway commits an upload only if its body matches.
	SHA256Header = "X-Holdfast-Sha256"
	// ModTimeHeader has Object.ModTime in the format of RFC 3339.
	ModTimeHeader = "X-Holdfast-Mtime"
	// NameHeader has a percent-encoded BUCKET/KEY. A client that may use only some buckets sends it with a read or a
	// confirmation by hash, which is then authorized as one of that name.
	NameHeader = "X-Holdfast-Name"
	// PathHeader repeats a request's percent-encoded path. A gateway refuses the request if the two differ, as they do after
	// a proxy has merged a key's slashes. It lacks the prefix X-Holdfast-, with which earlier releases would refuse it.
	PathHeader = "Holdfast-Path"
)

// minAttachBytes is the size from which PutObject first asks whether the archive has the content.
const minAttachBytes = 8 << 20

// maxAttachBytes is the gateways' default limit of a file's size. An attachment may move that much, although it has no body.
const maxAttachBytes = 16 << 30

// Name identifies an object. The S3 endpoint has the same buckets and keys.
type Name struct {
	Bucket string `json:"bucket"`
	// Key has 1 to 1,024 bytes of UTF-8 without NUL.
	Key string `json:"key"`
}

// String returns BUCKET/KEY.
func (n Name) String() string { return n.Bucket + "/" + n.Key }

func (n Name) makePath(resource string) string {
	return makeBucketPath(n.Bucket) + "/" + resource + "/" + url.PathEscape(n.Key)
}

type nameKey struct{}

// attachToContext makes the requests of the returned context send n as NameHeader.
func (n Name) attachToContext(ctx context.Context) context.Context {
	if n.Key == "" {
		return ctx
	}
	return context.WithValue(ctx, nameKey{}, url.PathEscape(n.String()))
}

// Object is a name with the content that it refers to.
type Object struct {
	Name
	File
	// ETag is the one that S3 clients see, without quotation marks.
	ETag        string `json:"etag"`
	ContentType string `json:"content_type"`
	// StoredAt is when the name's last write began, which is its Last-Modified. WrittenAt is when that ended.
	StoredAt  time.Time `json:"stored_at"`
	WrittenAt time.Time `json:"written_at,omitzero"`
	// ModTime is the modification time of the original file, or zero if the uploader declared none.
	ModTime time.Time `json:"mtime,omitzero"`
	// VersionID identifies this version of the key, also once it is retained. A later version's ID sorts after it.
	VersionID string `json:"version_id,omitempty"`
}

// GetModTime returns ModTime, or StoredAt if that is zero.
func (o Object) GetModTime() time.Time {
	if o.ModTime.IsZero() {
		return o.StoredAt
	}
	return o.ModTime
}

// PutOptions are the optional parts of PutObject and AttachObject.
type PutOptions struct {
	ContentType string
	ModTime     time.Time
	// Overwrite allows replacing an object with different content, which otherwise fails with ErrConflict. Without it,
	// an object with equal content keeps all of its metadata.
	Overwrite bool
	// AlwaysSend sends large content even if the archive has it.
	AlwaysSend bool
	// SHA256, if the caller knows it, saves PutObject one pass over the content.
	SHA256 string
	// OnProgress, if not nil, receives the number of bytes that the current attempt has sent.
	OnProgress func(sentBytes int64)
}

func (o PutOptions) setHeaders(request *http.Request) {
	request.Header.Set("Content-Type", cmp.Or(o.ContentType, "application/octet-stream"))
	if !o.ModTime.IsZero() {
		request.Header.Set(ModTimeHeader, o.ModTime.UTC().Format(time.RFC3339Nano))
	}
}

// PutObject stores the first size bytes of content under a name. The name changes only if the gateway received
// exactly the hashed bytes, as in Put. Large content that the archive already has is not sent again.
func (c *Client) PutObject(ctx context.Context, name Name, content io.ReaderAt, size int64, options PutOptions) (object Object, err error) {
	body, err := c.prepareBody(ctx, content, size, options.SHA256, options.OnProgress)
	if err != nil {
		return Object{}, err
	}
	ctx = withIdempotencyKey(ctx)
	if size >= minAttachBytes && !options.AlwaysSend {
		// One attempt is enough: after any failure, the upload succeeds or reports the cause.
		gateways := c.rotateGateways()
		first := &attempt{client: c, gateway: gateways[0], successors: gateways[1:]}
		if first.runOperation(ctx, makeAttachment(name, body.hash, options, &object)) == nil {
			return object, nil
		}
	}
	path := fmt.Sprintf("%s?overwrite=%t", name.makePath("objects"), options.Overwrite)
	err = c.retry(ctx, func(attempt *attempt) error {
		return attempt.exchangeJSON(http.MethodPut, path, &object, func(request *http.Request) {
			options.setHeaders(request)
			attempt.setBody(request, body)
		})
	})
	return object, err
}

// AttachObject gives stored content a name, with the guarantees of an upload. The gateway reads the content from the
// peers and verifies its copies, so it takes about as long as an upload from the gateway's own network.
func (c *Client) AttachObject(ctx context.Context, name Name, hash string, options PutOptions) (object Object, err error) {
	if _, err := makeFilePath(hash); err != nil {
		return Object{}, err
	}
	err = c.retry(ctx, makeAttachment(name, hash, options, &object))
	return object, err
}

func makeAttachment(name Name, hash string, options PutOptions, result *Object) func(*attempt) error {
	path := fmt.Sprintf("%s?overwrite=%t&attach=%s", name.makePath("objects"), options.Overwrite, url.QueryEscape(hash))
	return func(attempt *attempt) error {
		attempt.bodyBytes.Store(maxAttachBytes)
		return attempt.exchangeJSON(http.MethodPut, path, result, options.setHeaders)
	}
}

// UpdateObject sets the content type of an object, and its modification time unless that is zero, to those of updated.
// Other metadata stays. It fails with ErrConflict unless the name still has the content updated.SHA256.
func (c *Client) UpdateObject(ctx context.Context, updated Object) (object Object, err error) {
	err = c.retry(ctx, func(attempt *attempt) error {
		return attempt.exchangeJSON(http.MethodPut, updated.makePath("metadata"), &object, func(request *http.Request) {
			PutOptions{ContentType: updated.ContentType, ModTime: updated.ModTime}.setHeaders(request)
			request.Header.Set(SHA256Header, updated.SHA256)
		})
	})
	return object, err
}

// StatObject returns an object's description.
func (c *Client) StatObject(ctx context.Context, name Name) (object Object, err error) {
	err = c.getJSON(ctx, name.makePath("metadata"), &object)
	return object, err
}

// GetObject writes an object's content to destination and verifies it. The content is that of the returned version.
// After an error, the caller must discard what was written.
func (c *Client) GetObject(ctx context.Context, name Name, destination io.Writer) (Object, error) {
	object, err := c.StatObject(ctx, name)
	if err == nil {
		err = c.DownloadObject(ctx, object, nil, destination)
	}
	return object, err
}

// DownloadObject is Download for one version of an object. It fails with ErrConflict, not ErrNotFound, if an overwrite
// has made that version unreadable. An object without a key is downloaded by its hash alone.
func (c *Client) DownloadObject(ctx context.Context, object Object, received io.Reader, destination io.Writer) error {
	err := c.Download(object.attachToContext(ctx), object.File, received, destination)
	if !errors.Is(err, ErrNotFound) || object.Key == "" {
		return err
	}
	switch current, statErr := c.StatObject(ctx, object.Name); {
	case statErr != nil:
		return statErr
	case current.SHA256 != object.SHA256 || !current.StoredAt.Equal(object.StoredAt):
		return fmt.Errorf("%w: %v was overwritten during its download; fetch it again", ErrConflict, object.Name)
	}
	return err
}

// ConfirmObject is Confirm for an object's name and content: true promises what PutObject does. It also works
// with a credential that is limited to buckets.
func (c *Client) ConfirmObject(ctx context.Context, object Object) (bool, error) {
	return c.Confirm(object.attachToContext(ctx), object.SHA256)
}

// DeleteObject removes a name. Undelete can bring it back until the bucket's retention has passed. An unknown key is no error.
func (c *Client) DeleteObject(ctx context.Context, name Name) error {
	return c.callJSON(ctx, http.MethodDelete, name.makePath("objects"), nil)
}

// CopyOptions are the optional parts of CopyObject and MoveObject.
type CopyOptions struct {
	// Overwrite allows replacing an object with different content, which otherwise fails with ErrConflict.
	Overwrite bool
}

// CopyObject gives an object a second name without moving bytes. It fails with ErrConflict if the content of source
// has changed since StatObject or a listing returned it.
func (c *Client) CopyObject(ctx context.Context, source Object, destination Name, options CopyOptions) (Object, error) {
	return c.copyObject(ctx, "copy_from", source, destination, options)
}

// MoveObject copies an object as CopyObject does, and then deletes source. A failure may leave both names.
func (c *Client) MoveObject(ctx context.Context, source Object, destination Name, options CopyOptions) (Object, error) {
	object, err := c.copyObject(ctx, "move_from", source, destination, options)
	if errors.Is(err, ErrNotFound) {
		// An attempt whose response was lost may have finished the move.
		if moved, statErr := c.StatObject(ctx, destination); statErr == nil && moved.SHA256 == source.SHA256 {
			return moved, nil
		}
	}
	return object, err
}

func (c *Client) copyObject(ctx context.Context, parameter string, source Object, destination Name, options CopyOptions) (object Object, err error) {
	if strings.Contains(source.Bucket, "/") {
		return Object{}, fmt.Errorf("%w: bucket %q contains a slash", ErrInvalidName, source.Bucket)
	}
	query := url.Values{parameter: {source.String()}, "overwrite": {fmt.Sprint(options.Overwrite)}}
	if source.SHA256 != "" {
		query.Set("source_sha256", source.SHA256)
	}
	err = c.callJSON(ctx, http.MethodPut, destination.makePath("objects")+"?"+query.Encode(), &object)
	return object, err
}

// Link is a presigned URL of the S3 endpoint. Anyone who has it can read the object, until it expires or the
// credential that created it is revoked.
type Link struct {
	URL       string    `json:"url"`
	ExpiresAt time.Time `json:"expires_at"`
	// SHA256 is that of the only content that URL serves.
	SHA256 string `json:"sha256"`
}

// The default and the limit of LinkOptions.Lifetime.
const (
	DefaultLinkLifetime = 24 * time.Hour
	MaxLinkLifetime     = 7 * 24 * time.Hour
)

// LinkOptions are the optional parts of CreateLink.
type LinkOptions struct {
	// Lifetime is rounded down to whole seconds.
	Lifetime time.Duration
	// Endpoint is the S3 endpoint's base URL. The default is the gateway's host with its S3 port.
	Endpoint string
}

// CreateLink returns a URL from which a browser can read an existing object, until it is deleted or gets other content.
func (c *Client) CreateLink(ctx context.Context, name Name, options LinkOptions) (link Link, err error) {
	query := url.Values{"endpoint": {options.Endpoint}}
	if options.Lifetime != 0 {
		query.Set("lifetime_s", fmt.Sprint(int64(options.Lifetime/time.Second)))
	}
	err = c.getJSON(ctx, name.makePath("links")+"?"+query.Encode(), &link)
	return link, err
}
