package check

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// stackEntry is a version, or a delete marker if file is nil. id is empty if the change that added it had no answer.
type stackEntry struct {
	id, tag string
	file    *file
}

// versionStack is what S3 shows of a key, the latest entry first.
type versionStack []stackEntry

func (s versionStack) hasObject() bool { return len(s) > 0 && s[0].file != nil }

func (s versionStack) hasFile(content *file) bool {
	return slices.ContainsFunc(s, func(entry stackEntry) bool { return entry.file == content })
}

func (s versionStack) pushEntry(entry stackEntry) versionStack {
	return slices.Concat(versionStack{entry}, s)
}

// removeEntry also drops the markers that hide no version afterwards.
func (s versionStack) removeEntry(index int) versionStack {
	rest := slices.Concat(s[:index], s[index+1:])
	for len(rest) > 0 && rest[len(rest)-1].file == nil {
		rest = rest[:len(rest)-1]
	}
	return rest
}

// listedVersion is an element of ListObjectVersions. entityTag is empty for a delete marker.
type listedVersion struct {
	id, entityTag string
	isLatest      bool
}

func (s versionStack) matchesListing(listed []listedVersion) bool {
	if len(listed) != len(s) {
		return false
	}
	for index, entry := range s {
		expected := listedVersion{id: entry.id, isLatest: index == 0}
		if entry.id == "" {
			expected.id = listed[index].id
		}
		if entry.file != nil {
			expected.entityTag = computeEntityTag(entry.file.content)
		}
		if listed[index] != expected {
			return false
		}
	}
	return true
}

// stackChange is a request, and the stack after it.
type stackChange struct {
	name string
	next versionStack
	// upload is the content that the request sends, if any.
	upload *file
	// send returns the ID of the entry that the request adds, if any.
	send func(context.Context, *s3.Client) (id string, status int)
}

// stackedKey is a key that only one S3 client changes, with content that no other key has.
type stackedKey struct {
	workload    *Workload
	bucket, key *string
	// stacks has the stack after the acknowledged changes, and then that after a change with an unknown outcome, if any.
	stacks []versionStack
	files  []*file
}

// runStackSequence is runVersionSequence for S3's puts, form uploads, tags, copies of versions, and deletes of objects,
// versions and delete markers.
func (w *Workload) runStackSequence(ctx context.Context, random *rand.Rand, maxDelay Time) {
	k := &stackedKey{workload: w, bucket: new(w.getBucketName()), key: new("versioned-" + w.drawUniqueValue(random)), stacks: []versionStack{nil}}
	w.mutex.Lock()
	w.stackedKeys = append(w.stackedKeys, k)
	w.mutex.Unlock()
	for range versionStepCount {
		if !k.sendChange(k.drawChange(random), random.IntN(len(w.s3Clients))) {
			return
		}
		isCorrect, isDecided := false, false
		for !isDecided && syncutil.Sleep(ctx, drawDuration(random, 0, maxDelay)) {
			isCorrect, isDecided = k.checkState(random.IntN(len(w.s3Clients)))
		}
		if !isCorrect {
			return
		}
	}
}

func (k *stackedKey) drawChange(random *rand.Rand) stackChange {
	stack, tag, draw := k.stacks[0], fmt.Sprint(random.Uint32()), random.IntN(10)
	if len(stack) == 0 || draw < 2 {
		return k.drawUpload(random, tag)
	}
	// The latest entries are the likeliest, because their removal changes the object.
	index := random.IntN(random.IntN(len(stack)) + 1)
	deleteVersion := func(versionID *string) func(context.Context, *s3.Client) (string, int) {
		return func(ctx context.Context, api *s3.Client) (string, int) {
			output, err := api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: k.bucket, Key: k.key, VersionId: versionID})
			if err != nil || versionID != nil {
				return "", getS3Status(err)
			}
			return aws.ToString(output.VersionId), http.StatusOK
		}
	}
	switch selected := stack[index]; {
	case draw < 4 && stack.hasObject():
		return stackChange{"DeleteObject", stack.pushEntry(stackEntry{}), nil, deleteVersion(nil)}
	case draw < 6 && stack.hasObject():
		return stackChange{"PutObjectTagging", stack[1:].pushEntry(stackEntry{stack[0].id, tag, stack[0].file}), nil, func(ctx context.Context, api *s3.Client) (string, int) {
			tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("tag"), Value: &tag}}}
			_, err := api.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: k.bucket, Key: k.key, Tagging: tagging})
			return "", getS3Status(err)
		}}
	case draw < 7 && index > 0 && selected.file != nil:
		return stackChange{"CopyObject", stack.pushEntry(stackEntry{"", selected.tag, selected.file}), nil, func(ctx context.Context, api *s3.Client) (string, int) {
			output, err := api.CopyObject(ctx, &s3.CopyObjectInput{Bucket: k.bucket, Key: k.key, CopySource: new(*k.bucket + "/" + *k.key + "?versionId=" + selected.id)})
			if err != nil {
				return "", getS3Status(err)
			}
			return aws.ToString(output.VersionId), http.StatusOK
		}}
	case draw < 7:
		return k.drawUpload(random, tag)
	default:
		return stackChange{"DeleteObject of " + selected.id, stack.removeEntry(index), nil, deleteVersion(&selected.id)}
	}
}

func (k *stackedKey) drawUpload(random *rand.Rand, tag string) stackChange {
	upload := k.workload.createFile()
	k.files = append(k.files, upload)
	k.workload.valuesByEntityTag.Store(computeEntityTag(upload.content), upload.sha256)
	if random.IntN(2) == 0 {
		return stackChange{"PostObject", k.stacks[0].pushEntry(stackEntry{file: upload}), upload, func(ctx context.Context, api *s3.Client) (string, int) {
			return k.postForm(ctx, api, upload.content)
		}}
	}
	return stackChange{"PutObject", k.stacks[0].pushEntry(stackEntry{"", tag, upload}), upload, func(ctx context.Context, api *s3.Client) (string, int) {
		output, err := api.PutObject(ctx, &s3.PutObjectInput{Bucket: k.bucket, Key: k.key, Body: bytes.NewReader(upload.content), Tagging: new("tag=" + tag)})
		if err != nil {
			return "", getS3Status(err)
		}
		return aws.ToString(output.VersionId), http.StatusOK
	}}
}

func newFormRequest(ctx context.Context, form *s3.PresignedPostRequest, content []byte) (*http.Request, error) {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	// Writes to a bytes.Buffer never fail.
	for name, value := range form.Values {
		_ = writer.WriteField(name, value)
	}
	_ = writer.WriteField("file", string(content))
	_ = writer.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, form.URL, &body)
	if err == nil {
		request.Header.Set("Content-Type", writer.FormDataContentType())
	}
	return request, err
}

func (k *stackedKey) postForm(ctx context.Context, api *s3.Client, content []byte) (id string, status int) {
	form, err := s3.NewPresignClient(api).PresignPostObject(ctx, &s3.PutObjectInput{Bucket: k.bucket, Key: k.key})
	var request *http.Request
	if err == nil {
		request, err = newFormRequest(ctx, form, content)
	}
	if err != nil {
		panic(fmt.Sprintf("build a form for key %s: %v", *k.key, err))
	}
	response, err := api.Options().HTTPClient.Do(request)
	if err != nil {
		return "", statusNoAnswer
	}
	defer response.Body.Close()
	if isSuccess(response.StatusCode) {
		return response.Header.Get("X-Amz-Version-Id"), http.StatusOK
	}
	return "", response.StatusCode
}

// sendChange reports whether the change's outcome is known. It records files as versionedKey.sendChange does.
func (k *stackedKey) sendChange(change stackChange, gatewayIndex int) bool {
	w, probe := k.workload, Probe{Rule: RuleVersions, Start: getTime()}
	id, status := change.send(context.Background(), w.s3Clients[gatewayIndex])
	end := getTime()
	if status == http.StatusForbidden {
		// The stack stays as it is, so the next check finds a refused change that took effect.
		probe.Mismatch, probe.ForbiddingGateway = fmt.Sprintf("%s in key %s has status %d", change.name, *k.key, status), w.gatewayNames[gatewayIndex]
		w.recorder.recordProbe(probe)
		return true
	}
	for _, f := range k.files {
		operation := Operation{File: f.key, Gateway: w.gatewayNames[gatewayIndex], Method: MethodPut, Start: probe.Start, End: end, Status: status}
		if k.stacks[0].hasFile(f) && !change.next.hasFile(f) {
			operation.Method, operation.Status, operation.IsPurged = MethodDelete, statusNoAnswer, isSuccess(status)
		} else if f != change.upload {
			continue
		}
		w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
	}
	isAdded := len(change.next) > len(k.stacks[0])
	if !isSuccess(status) && !isUndecided(status) || isSuccess(status) && isAdded && id == "" {
		probe.Mismatch = fmt.Sprintf("%s in key %s has status %d and the version ID %q", change.name, *k.key, status, id)
	}
	w.recorder.recordProbe(probe)
	if isAdded {
		change.next[0].id = id
	}
	if k.stacks = append(k.stacks, change.next); isSuccess(status) {
		k.stacks = k.stacks[1:]
	}
	return isSuccess(status) && probe.Mismatch == ""
}

// checkState compares the key's listing and object with the model, and each version's tag if no change is undecided.
func (k *stackedKey) checkState(gatewayIndex int) (isCorrect, isDecided bool) {
	api := k.workload.s3Clients[gatewayIndex]
	ctx, probe := context.Background(), Probe{Rule: RuleVersions, Start: getTime()}
	err := k.checkListing(ctx, api)
	if err == nil {
		err = k.checkObject(ctx, api)
	}
	for _, entry := range k.stacks[0] {
		if err == nil && entry.file != nil && len(k.stacks) == 1 {
			err = k.checkTag(ctx, api, entry)
		}
	}
	if err != nil && !errors.Is(err, errStackMismatch) && isUndecided(getS3Status(err)) {
		return false, false
	} else if err != nil {
		probe.Mismatch = fmt.Sprintf("key %s: %v", *k.key, err)
	}
	if getS3Status(err) == http.StatusForbidden {
		probe.ForbiddingGateway = k.workload.gatewayNames[gatewayIndex]
	}
	k.workload.recorder.recordProbe(probe)
	return err == nil, probe.ForbiddingGateway == ""
}

var errStackMismatch = errors.New("the answer differs from the acknowledged changes")

func (k *stackedKey) checkListing(ctx context.Context, api *s3.Client) error {
	page, err := api.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: k.bucket, Prefix: k.key})
	if err != nil {
		return err
	}
	var listed []listedVersion
	for _, version := range page.Versions {
		listed = append(listed, listedVersion{aws.ToString(version.VersionId), aws.ToString(version.ETag), aws.ToBool(version.IsLatest)})
	}
	for _, marker := range page.DeleteMarkers {
		listed = append(listed, listedVersion{aws.ToString(marker.VersionId), "", aws.ToBool(marker.IsLatest)})
	}
	// The SDK separates the two kinds, and IDs sort by age.
	slices.SortFunc(listed, func(first, second listedVersion) int { return strings.Compare(second.id, first.id) })
	if !slices.ContainsFunc(k.stacks, func(stack versionStack) bool { return stack.matchesListing(listed) }) {
		return fmt.Errorf("%w: the listing is %v; expected one of %v", errStackMismatch, listed, k.stacks)
	}
	return nil
}

func (k *stackedKey) checkObject(ctx context.Context, api *s3.Client) error {
	output, err := api.GetObject(ctx, &s3.GetObjectInput{Bucket: k.bucket, Key: k.key})
	var content []byte
	if err == nil {
		defer output.Body.Close()
		content, err = io.ReadAll(output.Body)
	}
	isAbsent := getS3Status(err) == http.StatusNotFound
	if err != nil && !isAbsent {
		return err
	}
	if !slices.ContainsFunc(k.stacks, func(stack versionStack) bool {
		return stack.hasObject() != isAbsent && (isAbsent || bytes.Equal(content, stack[0].file.content))
	}) {
		return fmt.Errorf("%w: the object has SHA-256 %x, and is absent: %v; expected the top of one of %v", errStackMismatch, sha256.Sum256(content), isAbsent, k.stacks)
	}
	return nil
}

func (k *stackedKey) checkTag(ctx context.Context, api *s3.Client, entry stackEntry) error {
	output, err := api.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: k.bucket, Key: k.key, VersionId: &entry.id})
	if err != nil {
		return err
	}
	actual := ""
	for _, tag := range output.TagSet {
		actual += aws.ToString(tag.Value)
	}
	if actual != entry.tag {
		return fmt.Errorf("%w: version %s has the tag %q; expected %q", errStackMismatch, entry.id, actual, entry.tag)
	}
	return nil
}
