package httpapi

import (
	"maps"
	"net/http"
	"slices"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

func describeUsage(bucket string, usage names.Usage) client.BucketUsage {
	return client.BucketUsage{Bucket: bucket, QuotaBytes: usage.QuotaBytes, Usage: client.Usage{
		ObjectCount: usage.ObjectCount, ObjectBytes: usage.ObjectBytes, VersionCount: usage.VersionCount, VersionBytes: usage.VersionBytes,
		PartCount: usage.PartCount, PartBytes: usage.PartBytes, TotalBytes: usage.SumBytes(),
	}}
}

func (h *Handler) serveUsage(current exchange) (int, error) {
	usage, err := h.config.Names.Store.GetUsage(current.ctx, current.name.Bucket)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, describeUsage(current.name.Bucket, usage)), nil
}

func (h *Handler) serveUsageList(current exchange) (int, error) {
	usages, err := h.config.Names.Store.ListUsage(current.ctx)
	if err != nil {
		return 0, err
	}
	list := client.UsageList{Buckets: []client.BucketUsage{}}
	for _, bucket := range slices.Sorted(maps.Keys(usages)) {
		if current.credential.Allows(auth.ActionList, auth.Prefix(bucket, "")) {
			list.Buckets = append(list.Buckets, describeUsage(bucket, usages[bucket]))
		}
	}
	return h.writeJSON(current, http.StatusOK, list), nil
}
