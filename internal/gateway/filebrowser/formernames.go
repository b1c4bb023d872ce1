package filebrowser

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// formerName is a name from which an object was moved. Its earlier versions stay there.
type formerName struct {
	Path    string    `json:"path"`
	MovedAt time.Time `json:"moved_at"`
}

type formerNamePage struct {
	Names []formerName `json:"names"`
	// Next has the query parameters that continue the scan, and is nil at its end.
	Next map[string]string `json:"next,omitempty"`
}

// findFormerNames scans one page of the history records under the directory "root" for moves to "path". Both start with their bucket.
func (h *handler) findFormerNames(request *http.Request, credential *auth.Credential) (any, error) {
	query := request.URL.Query()
	bucket, prefix, _ := strings.Cut(query.Get("root"), "/")
	targetBucket, targetKey, _ := strings.Cut(query.Get("path"), "/")
	for _, resource := range []auth.Resource{auth.Prefix(bucket, prefix), auth.Key(targetBucket, targetKey)} {
		if err := credential.Authorize(auth.ActionList, resource); err != nil {
			return nil, err
		}
	}
	options := names.VersionListOptions{Prefix: prefix, After: query.Get("after"), Limit: names.MaxListEntries, IsHistory: true}
	if options.After != "" {
		historyID, err := wire.ParseVersionID(query.Get("after_version"))
		if err != nil {
			return nil, fmt.Errorf("%w: after_version: %w", errInvalidRequest, err)
		}
		options.AfterVersionID = &historyID
	}
	page, err := h.Names.ListVersions(request.Context(), bucket, options)
	result := formerNamePage{Names: []formerName{}}
	for _, entry := range page.Entries {
		retention := entry.Object.Retention
		if successor := retention.GetSuccessor(); successor.GetBucket() == targetBucket && successor.GetKey() == targetKey {
			result.Names = append(result.Names, formerName{bucket + "/" + entry.Key, time.UnixMilli(retention.GetEndedMs()).UTC()})
		}
		if page.IsTruncated {
			result.Next = map[string]string{"after": entry.Key, "after_version": wire.FormatVersionID(retention.GetHistoryId())}
		}
	}
	return result, err
}
