package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"time"
)

// The values of FileName.Kind.
const (
	KindObject  = "object"
	KindVersion = "version"
	KindPart    = "part"
)

// FileName is an object, a retained version, or a part of an unfinished multipart upload, that has or had some content.
type FileName struct {
	Name
	Kind string `json:"kind"`
	// VersionID is set for KindVersion.
	VersionID string `json:"version_id,omitempty"`
	// UploadID and PartNumber are set for KindPart.
	UploadID   string `json:"upload_id,omitempty"`
	PartNumber int    `json:"part_number,omitempty"`
	// RemovedAt is set for a name that a takedown has removed.
	RemovedAt time.Time `json:"removed_at,omitzero"`
}

func (n FileName) String() string {
	switch n.Kind {
	case KindVersion:
		return fmt.Sprintf("%v (version %s)", n.Name, n.VersionID)
	case KindPart:
		return fmt.Sprintf("%v (part %d of upload %s)", n.Name, n.PartNumber, n.UploadID)
	}
	return n.Name.String()
}

// FileNamePage is the body of GET /v1/files/{sha256}/names and /removed-names.
type FileNamePage struct {
	Names []FileName `json:"names"`
	// NextAfter is the parameter after of the next page, or empty on the last page.
	NextAfter string `json:"next_after,omitempty"`
}

// ListFileNames iterates over the objects and parts that have some content, and then over its retained versions. It
// omits the names that the credential may not list, and ends after an error.
func (c *Client) ListFileNames(ctx context.Context, hash string) iter.Seq2[FileName, error] {
	return c.iterateFileNames(ctx, hash, "names")
}

func (c *Client) iterateFileNames(ctx context.Context, hash, subresource string) iter.Seq2[FileName, error] {
	return iteratePages(func(after string) ([]FileName, string, error) {
		var page FileNamePage
		path, err := makeFilePath(hash)
		if err == nil {
			err = c.getJSON(ctx, path+"/"+subresource+"?after="+url.QueryEscape(after), &page)
		}
		return page.Names, page.NextAfter, err
	})
}

// iteratePages calls fetchPage first with "", and then with each nextAfter that is not empty.
func iteratePages[Item any](fetchPage func(after string) (items []Item, nextAfter string, err error)) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for items, after, err := fetchPage(""); ; items, after, err = fetchPage(after) {
			if err != nil {
				yield(*new(Item), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if after == "" {
				return
			}
		}
	}
}
