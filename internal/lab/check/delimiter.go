package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const delimiterStepCount = 10

// Under delimiters, delimitedKeys share common prefixes, equal them, and sort just before and after them.
var (
	delimitedKeys  = []string{"a", "a--b", "a--c/d", "a.", "a/", "a//b", "a/b", "a/b/c", "a/b/d", "a/c--d", "a0", "b/a", "b/é", "é/a"}
	delimiters     = []string{"/", "/", "--"}
	listedPrefixes = []string{"", "", "a", "a/"}
)

// listEntry is an object, or a common prefix if entityTag is empty.
type listEntry struct{ key, entityTag string }

func compareListEntries(a, b listEntry) int { return strings.Compare(a.key, b.key) }

// listQuery selects the entries that are greater than after.
type listQuery struct {
	prefix, delimiter, after string
	pageSize                 int
}

// computeEntries returns the complete listing of objects.
func (q listQuery) computeEntries(objects []listEntry) (entries []listEntry) {
	for _, entry := range objects {
		rest, hasPrefix := strings.CutPrefix(entry.key, q.prefix)
		if component, _, hasDelimiter := strings.Cut(rest, q.delimiter); hasDelimiter {
			entry = listEntry{key: q.prefix + component + q.delimiter}
		}
		if hasPrefix && entry.key > q.after {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, compareListEntries)
	return slices.Compact(entries)
}

// listingModel is the state of the keys under a prefix that only one client changes.
type listingModel struct {
	probe   Probe
	objects []listEntry
}

// applyChange applies an acknowledged put, or a delete if entityTag is empty.
func (m *listingModel) applyChange(key, entityTag string) {
	m.objects = slices.DeleteFunc(m.objects, func(e listEntry) bool { return e.key == key })
	if entityTag != "" {
		m.objects = append(m.objects, listEntry{key, entityTag})
	}
}

// checkEntries judges the concatenated pages of a listing that overlapped no change.
func (m *listingModel) checkEntries(query listQuery, actual []listEntry) {
	if expected := query.computeEntries(m.objects); !slices.Equal(actual, expected) {
		m.probe.Mismatch = fmt.Sprintf("the listing %+v has %v; expected %v", query, actual, expected)
	}
}

// runDelimiterSequence changes keys under a new prefix, and lists them with a delimiter after each change. It ends at
// the first change with an unknown outcome.
func (w *Workload) runDelimiterSequence(random *rand.Rand, gatewayIndex int) int {
	if w.keyCount.Load() == 0 {
		return statusNotSent
	}
	// The keys sort after those that listKeys covers.
	root, model := "tree-"+w.drawUniqueValue(random)+"/", listingModel{probe: Probe{Rule: RuleDelimiter, Start: getTime()}}
	drawKey := func() string { return root + delimitedKeys[random.IntN(len(delimitedKeys))] }
	status := statusNoAnswer
	for stepIndex := 0; stepIndex < delimiterStepCount && model.probe.Mismatch == ""; stepIndex++ {
		method, key, value, entityTag := http.MethodPut, drawKey(), "", ""
		if len(model.objects) > 0 && random.IntN(4) == 0 {
			method, key = http.MethodDelete, model.objects[random.IntN(len(model.objects))].key
		} else {
			value = w.drawUniqueValue(random)
			entityTag = computeEntityTag([]byte(value))
			w.valuesByEntityTag.Store(entityTag, value)
		}
		if !w.sendChange(method, w.getBucketURL(gatewayIndex)+"/objects/"+url.PathEscape(key), value) {
			break
		}
		model.applyChange(key, entityTag)
		query := listQuery{
			prefix: root + listedPrefixes[random.IntN(len(listedPrefixes))], delimiter: delimiters[random.IntN(len(delimiters))], pageSize: 1 + random.IntN(listPageSize),
		}
		if random.IntN(4) == 0 {
			query.after = drawKey()
		}
		if entries, err := w.fetchListing(random, query); err == nil {
			model.checkEntries(query, entries)
			status = http.StatusOK
		}
	}
	if status == http.StatusOK {
		w.recorder.recordProbe(model.probe)
	}
	return status
}

// sendChange sends a request that the history does not record, and reports whether it was acknowledged.
func (w *Workload) sendChange(method, address, body string) bool {
	response, _, err := w.sendHTTPRequest(method, address, "", []byte(body)) //nolint:bodyclose // sendHTTPRequest closes it.
	return err == nil && isSuccess(response.StatusCode)
}

// listPage is the last page of its listing if nextToken is empty.
type listPage struct {
	objects, prefixes []listEntry
	nextToken         string
}

// mergeEntries keeps the order of the objects and that of the prefixes, so that a wrong one stays visible.
func (p listPage) mergeEntries() []listEntry {
	entries := slices.Concat(p.objects, p.prefixes)
	if slices.IsSortedFunc(p.objects, compareListEntries) && slices.IsSortedFunc(p.prefixes, compareListEntries) {
		slices.SortFunc(entries, compareListEntries)
	}
	return entries
}

// fetchListing asks a random gateway for each page, through S3 or the HTTP API. It stops once it has more entries than can exist.
func (w *Workload) fetchListing(random *rand.Rand, query listQuery) (entries []listEntry, err error) {
	fetchPage := w.fetchHTTPPage
	if len(w.s3Clients) > 0 && random.IntN(2) == 0 {
		fetchPage = w.fetchS3Page
	}
	var page listPage
	for range len(delimitedKeys) + 1 {
		if page, err = fetchPage(random, query, page.nextToken); err != nil {
			return nil, err
		}
		if entries = append(entries, page.mergeEntries()...); page.nextToken == "" {
			break
		}
	}
	return entries, nil
}

func (w *Workload) fetchS3Page(random *rand.Rand, query listQuery, token string) (page listPage, err error) {
	input := &s3.ListObjectsV2Input{Bucket: new(w.getBucketName()), Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: new(int32(query.pageSize))}
	if token != "" {
		input.ContinuationToken = &token
	} else if query.after != "" {
		input.StartAfter = &query.after
	}
	output, err := w.selectS3Client(random).ListObjectsV2(context.Background(), input)
	if err != nil {
		return page, err
	}
	for _, object := range output.Contents {
		page.objects = append(page.objects, listEntry{aws.ToString(object.Key), aws.ToString(object.ETag)})
	}
	for _, common := range output.CommonPrefixes {
		page.prefixes = append(page.prefixes, listEntry{key: aws.ToString(common.Prefix)})
	}
	page.nextToken = aws.ToString(output.NextContinuationToken)
	return page, nil
}

func (w *Workload) fetchHTTPPage(random *rand.Rand, query listQuery, token string) (page listPage, err error) {
	parameters := url.Values{"prefix": {query.prefix}, "delimiter": {query.delimiter}, "after": {query.after}, "limit": {strconv.Itoa(query.pageSize)}}
	if token != "" {
		parameters.Set("after", token)
	}
	address := w.getBucketURL(random.IntN(len(w.options.Gateways))) + "?" + parameters.Encode()
	response, answer, err := w.sendHTTPRequest(http.MethodGet, address, "", nil) //nolint:bodyclose // sendHTTPRequest closes it.
	if err != nil {
		return page, err
	}
	if response.StatusCode != http.StatusOK {
		return page, fmt.Errorf("the status of %s is %d; expected 200", address, response.StatusCode)
	}
	var output struct {
		Objects   []struct{ Key, ETag string }
		Prefixes  []string
		NextAfter string `json:"next_after"`
	}
	err = json.Unmarshal(answer, &output)
	for _, object := range output.Objects {
		page.objects = append(page.objects, listEntry{object.Key, strconv.Quote(object.ETag)})
	}
	for _, prefix := range output.Prefixes {
		page.prefixes = append(page.prefixes, listEntry{key: prefix})
	}
	page.nextToken = output.NextAfter
	return page, err
}
