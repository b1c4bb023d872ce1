//go:build unix

package versions

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// modelRequest sends one attempt of a change with an idempotency key, and returns its HTTP status.
type modelRequest struct {
	description, idempotencyKey string
	send                        func(gatewayIndex int, idempotencyKey string) (status int, err error)
}

// bucketState has the SHA-256 of each key at a time.
type bucketState struct {
	time   time.Time
	hashes map[string]string
}

// changeModel changes one bucket through a credential that may not purge.
type changeModel struct {
	testCluster
	random        *rand.Rand
	bucket, token string
	s3Access      localcluster.S3Access
	states        []bucketState
	versionIDs    map[string][]string
}

func (m *changeModel) newHTTPRequest(method, path string, body []byte, headers ...string) modelRequest {
	return modelRequest{description: fmt.Sprintf("%s %s %.200s", method, path, body), send: func(gatewayIndex int, idempotencyKey string) (int, error) {
		response, err := m.SendRequest(gatewayIndex, method, "/v1/buckets/"+m.bucket+path, body,
			append([]string{"Authorization", "Bearer " + m.token, "Idempotency-Key", idempotencyKey}, headers...)...)
		var bulk client.BulkResponse
		if method == http.MethodPost && json.Unmarshal(response.Body, &bulk) == nil && len(bulk.Results) == 1 {
			return bulk.Results[0].Status, err
		}
		return response.StatusCode, err
	}}
}

func (m *changeModel) newBulkRequest(change client.BulkChange) modelRequest {
	body, err := json.Marshal(client.BulkRequest{Changes: []client.BulkChange{change}})
	m.Require(err)
	return m.newHTTPRequest(http.MethodPost, "/bulk", body, "Content-Type", "application/json")
}

func (m *changeModel) newS3Request(description string, call func(context.Context, *s3.Client) error) modelRequest {
	return modelRequest{description: "S3 " + description, send: func(gatewayIndex int, idempotencyKey string) (int, error) {
		api := s3.New(clustertest.NewS3Client(m.s3Access, gatewayIndex).Options(), s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", idempotencyKey)))
		err := call(m.T.Context(), api)
		if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse && response.HTTPStatusCode() >= http.StatusBadRequest {
			return response.HTTPStatusCode(), nil
		}
		return http.StatusOK, err
	}}
}

// newMultipartRequest sends its part only until that has succeeded, as a client would.
func (m *changeModel) newMultipartRequest(key string, content []byte) modelRequest {
	var parts []types.CompletedPart
	return m.newS3Request("multipart upload of "+key, func(ctx context.Context, api *s3.Client) error {
		upload, err := api.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &m.bucket, Key: &key})
		if err == nil && parts == nil {
			var part *s3.UploadPartOutput
			if part, err = api.UploadPart(ctx, &s3.UploadPartInput{Bucket: &m.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(content)}); err == nil {
				parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}
			}
		}
		if err == nil {
			_, err = api.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: &m.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			})
		}
		return err
	})
}

func (m *changeModel) chooseRequest() modelRequest {
	chooseKey := func() string { return fmt.Sprint("directory/", m.random.IntN(4)) }
	key, sourceKey, content := chooseKey(), chooseKey(), fmt.Append(nil, "content ", m.random.IntN(6))
	path, source, state := "/objects/"+key, m.bucket+"/"+sourceKey, m.states[m.random.IntN(len(m.states))]
	versionID, contentType := "0000000000000001", fmt.Sprint("text/type", m.random.IntN(2))
	if ids := m.versionIDs[key]; len(ids) > 0 {
		versionID = ids[m.random.IntN(len(ids))]
	}
	latestHashes := m.states[len(m.states)-1].hashes
	requests := []modelRequest{
		m.newHTTPRequest(http.MethodPut, path, content),
		m.newHTTPRequest(http.MethodPut, path, content, "Content-Type", contentType),
		m.newHTTPRequest(http.MethodPut, path+"?overwrite=false", content),
		m.newHTTPRequest(http.MethodPut, path+"?copy_from="+source, nil),
		m.newHTTPRequest(http.MethodPut, path+"?move_from="+source, nil),
		m.newHTTPRequest(http.MethodPut, path+"?overwrite=false&move_from="+source, nil),
		m.newHTTPRequest(http.MethodDelete, path, nil),
		m.newHTTPRequest(http.MethodPut, "/metadata/"+key, nil, client.SHA256Header, latestHashes[key], "Content-Type", contentType),
		m.newHTTPRequest(http.MethodPut, "/undelete/"+key, nil),
		m.newHTTPRequest(http.MethodPut, "/undelete/"+key+"?version="+versionID, nil),
		m.newBulkRequest(client.BulkChange{Action: client.ActionUndelete, Key: key, AsOf: state.time, Overwrite: true}),
		m.newBulkRequest(client.BulkChange{Action: client.ActionMove, Key: key, Source: source, SourceSHA256: latestHashes[sourceKey], Overwrite: true}),
		m.newBulkRequest(client.BulkChange{Action: client.ActionMove, Key: key, Source: source, SourceSHA256: latestHashes[key]}),
		m.newBulkRequest(client.BulkChange{Action: client.ActionDelete, Key: key}),
		m.newMultipartRequest(key, content),
		m.newS3Request("put of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.PutObject(ctx, &s3.PutObjectInput{Bucket: &m.bucket, Key: &key, Body: bytes.NewReader(content)})
			return err
		}),
		m.newS3Request("copy from "+source+" to "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &m.bucket, Key: &key, CopySource: &source})
			return err
		}),
		m.newS3Request("tagging of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &m.bucket, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("k"), Value: &contentType}}}})
			return err
		}),
		m.newS3Request("delete of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &m.bucket, Key: &key})
			return err
		}),
	}
	request := requests[m.random.IntN(len(requests))]
	request.idempotencyKey = fmt.Sprint(m.random.Uint64())
	return request
}

// sendUntilFinal repeats the request after 503, which leaves its outcome unknown.
func (r modelRequest) sendUntilFinal(gatewayIndex int) (isSuccess bool, err error) {
	err = clustertest.Poll(clustertest.WaitTimeout, func() error {
		status, err := r.send(gatewayIndex, r.idempotencyKey)
		if isSuccess = status < http.StatusMultipleChoices; err == nil && status >= http.StatusInternalServerError {
			err = fmt.Errorf("%s has status %d", r.description, status)
		}
		return err
	})
	return isSuccess, err
}

// repeatRequest fails unless another attempt of a request that has succeeded does so too.
func (r modelRequest) repeatRequest(gatewayIndex int) error {
	isSuccess, err := r.sendUntilFinal(gatewayIndex)
	if err == nil && !isSuccess {
		err = fmt.Errorf("the repetition of %s was refused; expected the first attempt's success", r.description)
	}
	return err
}

// runConcurrentChanges returns the requests that have succeeded. The response of every second one counts as lost.
func (m *changeModel) runConcurrentChanges(count int) (succeeded []modelRequest) {
	var writers errgroup.Group
	requests, outcomes := make([]modelRequest, count), make([]bool, count)
	for index := range count {
		requests[index] = m.chooseRequest()
		writers.Go(func() (err error) {
			if outcomes[index], err = requests[index].sendUntilFinal(index % 2); err == nil && outcomes[index] && index%2 == 0 {
				err = requests[index].repeatRequest(1)
			}
			return err
		})
	}
	m.Require(writers.Wait())
	for index, request := range requests {
		if outcomes[index] {
			succeeded = append(succeeded, request)
		}
	}
	return succeeded
}

func (m *changeModel) readState() bucketState {
	state := bucketState{hashes: map[string]string{}}
	for object, err := range m.API.ListObjects(m.T.Context(), client.Name{Bucket: m.bucket}) {
		m.Require(err)
		state.hashes[object.Key], m.versionIDs[object.Key] = object.SHA256, append(m.versionIDs[object.Key], object.VersionID)
	}
	state.time, _ = time.Parse(time.RFC3339Nano, markTime()) // markTime has that format.
	return state
}

// describeRecords returns the bucket's objects, versions and usage.
func (m *changeModel) describeRecords() (records string) {
	for _, path := range []string{"", "/versions", "/deleted", "/usage"} {
		records += string(m.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/"+m.bucket+path, nil).Body)
	}
	return records
}

// listFeedStates returns the state at the time of each change, which includes those between concurrent changes.
func (m *changeModel) listFeedStates() (states []bucketState) {
	var changes []client.Change
	for page := (client.ChangePage{HasMore: true}); page.HasMore; {
		var err error
		page, err = m.API.ListChanges(m.T.Context(), client.Name{Bucket: m.bucket}, page.Cursor)
		m.Require(err)
		changes = append(changes, slices.DeleteFunc(page.Changes, func(change client.Change) bool { return change.Kind == client.ChangeUpdated })...)
	}
	slices.SortStableFunc(changes, func(first, second client.Change) int { return first.Time.Compare(second.Time) })
	hashes := map[string]string{}
	for index, change := range changes {
		if delete(hashes, change.Key); change.New != nil {
			hashes[change.Key] = change.New.SHA256
		}
		if index == len(changes)-1 || changes[index+1].Time.After(change.Time) {
			states = append(states, bucketState{change.Time, maps.Clone(hashes)})
		}
	}
	return states
}

// requireRestore expects the keys of a state with their contents, and the other keys unchanged.
func (m *changeModel) requireRestore(state bucketState) {
	expected := m.readState().hashes
	maps.Copy(expected, state.hashes)
	m.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", state.time.Format(time.RFC3339Nano), "--token", m.token, m.bucket)
	if actual := m.readState().hashes; !maps.Equal(actual, expected) {
		m.T.Fatalf("after undelete --as-of %v, the bucket has %v; expected %v", state.time, actual, expected)
	}
}

func TestRandomChangesApplyOnceAndCanAllBeUndone(t *testing.T) {
	const roundCount, writerCount, restoreCount = 20, 4, 10
	c := startCluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	var credential struct {
		Token string `json:"token"`
		localcluster.S3Access
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "writer")
	credential.Endpoints = c.Manifest().S3.Endpoints
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/limited", nil)
	c.setQuota("limited", 1e9) // Its undeletes consume their versions.
	for seed, bucket := range []string{"family", "limited"} {
		m := &changeModel{
			testCluster: c, random: rand.New(rand.NewPCG(uint64(seed), 47)), bucket: bucket, token: credential.Token, s3Access: credential.S3Access,
			versionIDs: map[string][]string{},
		}
		var succeeded []modelRequest
		for range roundCount {
			m.states = append(m.states, m.readState())
			succeeded = append(succeeded, m.runConcurrentChanges(writerCount)...)
		}
		records := m.describeRecords()
		for index, request := range succeeded {
			if c.Require(request.repeatRequest(index % 2)); m.describeRecords() != records {
				t.Fatalf("the late repetition of %s has changed bucket %s from %s to %s", request.description, bucket, records, m.describeRecords())
			}
		}
		feedStates := m.listFeedStates()
		for _, state := range append(feedStates, m.states...) {
			for key, hash := range state.hashes {
				selected, err := c.API.Undelete(t.Context(), client.Name{Bucket: bucket, Key: key}, client.UndeleteOptions{AsOf: state.time, Overwrite: true, IsDryRun: true})
				if err != nil || selected.SHA256 != hash {
					t.Fatalf("as_of=%v selects %q for %s/%s, with error %v; expected %s", state.time, selected.SHA256, bucket, key, err, hash)
				}
			}
		}
		for range restoreCount {
			m.requireRestore(feedStates[m.random.IntN(len(feedStates))])
		}
	}
}
