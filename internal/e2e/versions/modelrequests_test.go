//go:build unix

package versions

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// newHTTPRequest takes a path within the bucket, or one that starts with /v1.
func (m *changeModel) newHTTPRequest(method, path string, body []byte, headers ...string) modelRequest {
	if !strings.HasPrefix(path, "/v1") {
		path = "/v1/buckets/" + m.bucket + path
	}
	return modelRequest{description: fmt.Sprintf("%s %s %.200s", method, path, body), send: func(gatewayIndex int, idempotencyKey string) (int, error) {
		response, err := m.SendRequest(gatewayIndex, method, path, body,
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

// newFormRequest uploads content with the S3 operation PostObject.
func (m *changeModel) newFormRequest(key string, content []byte) modelRequest {
	return modelRequest{description: "S3 form upload of " + key, send: func(gatewayIndex int, idempotencyKey string) (int, error) {
		form, err := s3.NewPresignClient(clustertest.NewS3Client(m.s3Access, gatewayIndex)).PresignPostObject(m.T.Context(), &s3.PutObjectInput{Bucket: &m.bucket, Key: &key})
		if err != nil {
			return 0, err
		}
		body := ""
		for name, value := range form.Values {
			body += fmt.Sprintf("--boundary\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n", name, value)
		}
		body += fmt.Sprintf("--boundary\r\nContent-Disposition: form-data; name=\"file\"; filename=\"file\"\r\n\r\n%s\r\n--boundary--\r\n", content)
		request, err := http.NewRequestWithContext(m.T.Context(), http.MethodPost, m.s3Access.Endpoints[gatewayIndex]+"/"+m.bucket, strings.NewReader(body))
		if err != nil {
			return 0, err
		}
		request.Header = http.Header{"Content-Type": {"multipart/form-data; boundary=boundary"}, "Idempotency-Key": {idempotencyKey}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}}
}

// newMultipartRequest sends its part only until that has succeeded, as a client would. Without content, it copies the part from source.
func (m *changeModel) newMultipartRequest(key string, content []byte, source string) modelRequest {
	var mutex sync.Mutex
	var parts []types.CompletedPart
	sendPart := func(ctx context.Context, api *s3.Client, uploadID *string) error {
		mutex.Lock()
		defer mutex.Unlock()
		number := new(int32(1))
		switch {
		case parts != nil:
		case content != nil:
			part, err := api.UploadPart(ctx, &s3.UploadPartInput{Bucket: &m.bucket, Key: &key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(content)})
			if err != nil {
				return err
			}
			parts = []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}
		default:
			part, err := api.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: &m.bucket, Key: &key, UploadId: uploadID, PartNumber: number, CopySource: &source})
			if err != nil {
				return err
			}
			parts = []types.CompletedPart{{PartNumber: number, ETag: part.CopyPartResult.ETag}}
		}
		return nil
	}
	return m.newS3Request(fmt.Sprintf("multipart upload of %q from %q to %s", content, source, key), func(ctx context.Context, api *s3.Client) error {
		upload, err := api.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &m.bucket, Key: &key})
		if err == nil {
			err = sendPart(ctx, api, upload.UploadId)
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
		m.newBulkRequest(client.BulkChange{Action: client.ActionCopy, Key: key, Source: source, SourceSHA256: latestHashes[sourceKey], Overwrite: true}),
		m.newHTTPRequest(http.MethodPut, path+"?attach="+computeHash(content), nil),
		m.newHTTPRequest(http.MethodPut, "/v1/buckets/"+m.otherBucket+"/objects/other?move_from="+source, nil),
		m.newHTTPRequest(http.MethodPut, path+"?move_from="+m.otherBucket+"/other", nil),
		m.newHTTPRequest(http.MethodDelete, "", nil),
		m.newMultipartRequest(key, content, ""),
		m.newMultipartRequest(key, nil, source),
		m.newFormRequest(key, content),
		m.newS3Request("conditional put of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.PutObject(ctx, &s3.PutObjectInput{Bucket: &m.bucket, Key: &key, Body: bytes.NewReader(content), IfNoneMatch: new("*")})
			return err
		}),
		m.newS3Request("copy of version "+versionID+" of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &m.bucket, Key: &key, CopySource: new(m.bucket + "/" + key + "?versionId=" + versionID)})
			return err
		}),
		m.newS3Request("delete of the tags of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &m.bucket, Key: &key})
			return err
		}),
		m.newS3Request("delete of "+sourceKey+" and of a version of "+key, func(ctx context.Context, api *s3.Client) error {
			objects := []types.ObjectIdentifier{{Key: &sourceKey}, {Key: &key, VersionId: &versionID}}
			result, err := api.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &m.bucket, Delete: &types.Delete{Objects: objects}})
			if err == nil && slices.ContainsFunc(result.Errors, func(failure types.Error) bool {
				return *failure.Code != "AccessDenied" && *failure.Code != "NoSuchBucket"
			}) {
				err = fmt.Errorf("%d keys have failed; expected only the refusal of the version", len(result.Errors))
			}
			return err
		}),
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
	// These need the permission to purge, so they must destroy nothing.
	purges := []modelRequest{
		m.newHTTPRequest(http.MethodDelete, path+"?purge=true", nil),
		m.newHTTPRequest(http.MethodDelete, makeFilePath(content), nil),
		m.newBulkRequest(client.BulkChange{Action: client.ActionPurge, Key: key}),
		m.newS3Request("delete of version "+versionID+" of "+key, func(ctx context.Context, api *s3.Client) error {
			_, err := api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &m.bucket, Key: &key, VersionId: &versionID})
			return err
		}),
	}
	requests = append(requests, purges[m.random.IntN(len(purges))])
	request := requests[m.random.IntN(len(requests))]
	request.idempotencyKey = fmt.Sprint(m.random.Uint64())
	return request
}
