//go:build unix

package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// testCredential is the result of holdfast credentials create. The zero value is anonymous.
type testCredential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

func formatHash(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

// startGalleryCluster stores "photo" as gallery/photo, and "confidential" as archive/letter.
func startGalleryCluster(t *testing.T) *s3Cluster {
	c := startS3Cluster(t, func(options *localcluster.Options) {
		configureSmallCluster(options)
		options.GatewayCacheBytes = 64 << 20
	})
	c.putObject("letter", "text/plain", []byte("confidential"))
	c.runClient(cliutil.ExitSuccess, "put", c.writeTree(map[string]string{"photo": "photo"}), "gallery")
	return c
}

func (c *s3Cluster) createCredential(arguments ...string) (credential testCredential) {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, append([]string{"credentials", "create"}, arguments...)...)
	for index := range c.access.Endpoints {
		c.WaitUntil(func() error {
			if status, _, body := c.sendAs(credential, index, "GET /v1/limits", ""); status != http.StatusOK {
				return fmt.Errorf("gateway %d answers %d %s", index, status, body)
			}
			return nil
		})
	}
	return credential
}

// sendAs is sendOnceAs, but repeats a request that gets 503, as any may while a busy machine starves a coordinator.
func (c *s3Cluster) sendAs(credential testCredential, gatewayIndex int, line, body string, fields ...string) (status int, header http.Header, answer string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if status, header, answer = c.sendOnceAs(credential, gatewayIndex, line, body, fields...); status == http.StatusServiceUnavailable {
			return fmt.Errorf("gateway %d answers %s with 503: %s", gatewayIndex, line, answer)
		}
		return nil
	})
	return status, header, answer
}

// sendOnceAs sends "METHOD PATH" to a gateway's HTTP API or S3 endpoint, as the path requires. Each field is "Name: value".
func (c *s3Cluster) sendOnceAs(credential testCredential, gatewayIndex int, line, body string, fields ...string) (int, http.Header, string) {
	c.T.Helper()
	method, path, _ := strings.Cut(line, " ")
	endpoint, isNative := c.access.Endpoints[gatewayIndex], regexp.MustCompile(`^/(v1|metrics|dashboard)`).MatchString(path)
	if isNative {
		endpoint = c.Manifest().Gateways[gatewayIndex]
	}
	request := mustSucceed(http.NewRequestWithContext(c.T.Context(), method, endpoint+path, strings.NewReader(body)))(c.T)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		request.Header.Add(name, value)
	}
	if credential.Token != "" && isNative {
		request.Header.Set("Authorization", "Bearer "+credential.Token)
	} else if credential.Token != "" {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		c.Require(v4.NewSigner().SignHTTP(c.T.Context(), aws.Credentials{AccessKeyID: credential.AccessKey, SecretAccessKey: credential.SecretKey},
			request, "UNSIGNED-PAYLOAD", "s3", clustertest.S3Region, time.Now()))
	}
	response := mustSucceed(http.DefaultClient.Do(request))(c.T)
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(mustSucceed(io.ReadAll(response.Body))(c.T))
}

// expectStatuses sends each "STATUS METHOD PATH", which may be followed by " | " and a header field, to every gateway.
// No response may have the content of archive/letter.
func (c *s3Cluster) expectStatuses(credential testCredential, cases ...string) {
	c.T.Helper()
	for _, testCase := range cases {
		parts := strings.Split(testCase[4:], " | ")
		for index := range c.access.Endpoints {
			if status, _, body := c.sendAs(credential, index, parts[0], "", parts[1:]...); fmt.Sprint(status) != testCase[:3] || strings.Contains(body, "confidential") {
				c.T.Errorf("gateway %d answered %d %.300s; expected %s", index, status, body, testCase)
			}
		}
	}
}

func (c *s3Cluster) newS3ClientAs(credential testCredential) *s3.Client {
	return clustertest.NewS3Client(localcluster.S3Access{Endpoints: c.access.Endpoints, AccessKey: credential.AccessKey, SecretKey: credential.SecretKey}, 0)
}

// uploadMultipart stores one part under a key of the bucket gallery, and returns the completion's error code.
func (c *s3Cluster) uploadMultipart(credential testCredential, key string) string {
	sdk, ctx, bucket := c.newS3ClientAs(credential), c.T.Context(), new("gallery")
	uploadID := mustSucceed(sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key}))(c.T).UploadId
	part := mustSucceed(sdk.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: uploadID, PartNumber: new(int32(1)), Body: strings.NewReader("part")}))(c.T)
	return getS3ErrorCode(sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	}))
}

func TestLimitedCredentials(t *testing.T) {
	c := startGalleryCluster(t)
	for name, check := range map[string]func(*s3Cluster, *testing.T){
		"Buckets": (*s3Cluster).checkBucketLimit, "AppendOnly": (*s3Cluster).checkAppendOnly,
		"AuditLog": (*s3Cluster).checkAuditLog, "DryRun": (*s3Cluster).checkDryRun,
	} {
		t.Run(name, func(subtest *testing.T) { c.T = subtest; check(c, subtest) })
		c.T = t
	}
	for _, flags := range [][]string{{"--bucket="}, {"--bucket=gallery/1998"}, {"--read-only", "--append-only"}} {
		c.RequireOperatorCommand(cliutil.ExitUsage, nil, append([]string{"credentials", "create", "invalid"}, flags...)...)
	}
}

func (c *s3Cluster) checkBucketLimit(t *testing.T) {
	curator := c.createCredential("curator", "--bucket=gallery")
	uploadID := *mustSucceed(c.newS3ClientAs(curator).CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new("gallery"), Key: new("copy")}))(t).UploadId
	// The first replacer gives existing data, and the second absent data. The responses must not tell them apart.
	existing := strings.NewReplacer("BUCKET", "archive", "HASH", formatHash("confidential"))
	absent := strings.NewReplacer("BUCKET", "unknown", "HASH", formatHash("absent"))
	for _, template := range []string{
		"403 GET /v1/files/HASH", "403 HEAD /v1/files/HASH", "403 DELETE /v1/files/HASH", "403 GET /v1/files/HASH/confirmation",
		"403 GET /v1/files/HASH/copies | X-Holdfast-Name: gallery/photo", "403 GET /v1/files/HASH/checked-copies",
		"403 GET /v1/files/HASH | X-Holdfast-Name: BUCKET/letter", "404 GET /v1/files/HASH | X-Holdfast-Name: gallery/photo",
		"404 GET /v1/files/HASH/confirmation | X-Holdfast-Name: gallery/photo", "403 PUT /v1/buckets/gallery/objects/copy?attach=HASH",
		"403 PUT /v1/buckets/gallery/objects/copy?copy_from=BUCKET/letter", "403 PUT /v1/buckets/gallery/objects/copy?move_from=BUCKET/letter",
		"403 PUT /v1/buckets/BUCKET/objects/copy?move_from=gallery/photo", "403 GET /v1/buckets/BUCKET", "403 PUT /v1/buckets/BUCKET",
		"403 DELETE /v1/buckets/BUCKET", "403 GET /v1/buckets/BUCKET/objects/letter", "403 DELETE /v1/buckets/BUCKET/objects/letter",
		"403 GET /v1/buckets/BUCKET/metadata/letter", "403 GET /v1/buckets/BUCKET/links/letter",
		"403 GET /BUCKET/letter", "403 GET /BUCKET/letter?tagging", "403 PUT /BUCKET/letter", "403 DELETE /BUCKET/letter", "403 HEAD /BUCKET",
		"403 GET /BUCKET", "403 GET /BUCKET?uploads", "403 POST /BUCKET?delete", "403 POST /BUCKET/letter?uploads",
		"403 PUT /gallery/copy | X-Amz-Copy-Source: BUCKET/letter",
		"403 PUT /gallery/copy?partNumber=1&uploadId=" + uploadID + " | X-Amz-Copy-Source: BUCKET/letter",
	} {
		var bodies []string
		for _, replacer := range []*strings.Replacer{existing, absent} {
			c.expectStatuses(curator, replacer.Replace(template))
			parts := strings.Split(replacer.Replace(template)[4:], " | ")
			_, _, body := c.sendAs(curator, 0, parts[0], "", parts[1:]...)
			body, _, _ = strings.Cut(strings.ReplaceAll(body, replacer.Replace("HASH"), ""), "<RequestId>")
			bodies = append(bodies, body)
		}
		expectS3Value(t, "the body of "+template, bodies[0], bodies[1])
	}
	c.expectStatuses(curator, "403 PUT /v1/files", "403 GET /v1/status", "403 GET /metrics", "403 GET /dashboard/api/overview",
		"403 PUT /v1/buckets/gallery/settings?public_read=true", "404 GET /gallery/../archive/letter", "404 GET /gallery/copy",
		"200 GET /gallery/photo", "200 PUT /gallery/second | X-Amz-Copy-Source: gallery/photo", "204 DELETE /gallery/second")
	for _, line := range []string{"GET /", "GET /v1/buckets"} {
		if _, _, body := c.sendAs(curator, 0, line, ""); !strings.Contains(body, "gallery") || strings.Contains(body, "archive") {
			t.Errorf("%s returned %s; expected only the bucket gallery", line, body)
		}
	}
	link := mustSucceed(s3.NewPresignClient(c.newS3ClientAs(curator)).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: s3Bucket, Key: new("letter")}))(t).URL
	status, _, _ := c.sendAs(testCredential{}, 0, "GET "+strings.TrimPrefix(link, c.access.Endpoints[0]), "")
	expectS3Value(t, "the status of a link to another bucket", status, http.StatusForbidden)
	c.expectStatuses(c.createCredential("viewer", "--bucket=gallery", "--read-only"), "200 GET /gallery/photo", "403 PUT /gallery/new", "403 GET /archive/letter")

	files, token, output := map[string]string{"a b%é": "confidential", "empty": "", "large": string(clustertest.MakeContent(5 << 20))}, "--token="+curator.Token, t.TempDir()
	directory := c.writeTree(files)
	c.expectSummary(cliutil.ExitSuccess, [4]int{3, 0, 0, 0}, "put", directory, "gallery/tree", token)
	c.expectSummary(cliutil.ExitSuccess, [4]int{0, 3, 0, 0}, "put", directory, "gallery/tree", token)
	c.runClient(cliutil.ExitSuccess, "stat", "gallery/tree/large", token)
	c.runClient(cliutil.ExitSuccess, "get", "gallery/tree", output, token)
	c.expectTree(output, files)
	c.expectSummary(cliutil.ExitSuccess, [4]int{3, 0, 0, 0}, "rm", "-r", "gallery/tree", token)
	c.expectObject("letter", []byte("confidential"))
}

func (c *s3Cluster) checkAppendOnly(t *testing.T) {
	scanner := c.createCredential("scanner", "--append-only")
	c.expectStatuses(scanner,
		// The second gateway gets each request as a repetition.
		"200 PUT /gallery/scan", "200 PUT /v1/buckets/gallery/objects/scan2", "200 PUT /v1/buckets/gallery/objects/scan3?overwrite=false",
		"200 PUT /gallery/scan4 | X-Amz-Copy-Source: gallery/photo", "200 PUT /scans",
		"403 DELETE /scans", "403 DELETE /v1/buckets/scans", "403 DELETE /v1/files/"+formatHash("photo"), "403 DELETE /gallery/photo",
		"403 DELETE /v1/buckets/gallery/objects/photo", "403 PUT /gallery/photo", "403 PUT /gallery/photo | If-Match: *",
		"412 PUT /gallery/photo | If-None-Match: *", "403 PUT /gallery/scan | Content-Type: text/html", "403 PUT /v1/buckets/gallery/objects/photo",
		"403 PUT /gallery/photo | X-Amz-Copy-Source: gallery/scan", "403 PUT /v1/buckets/gallery/objects/photo?copy_from=gallery/scan",
		"403 PUT /gallery/photo | X-Amz-Copy-Source: gallery/photo | X-Amz-Metadata-Directive: REPLACE",
		"403 PUT /v1/buckets/gallery/objects/photo?attach="+formatHash("confidential"),
		"403 PUT /v1/buckets/gallery/metadata/photo | Content-Type: a/b | X-Holdfast-Sha256: "+formatHash("photo"),
		"403 PUT /v1/buckets/gallery/objects/moved?move_from=gallery/photo", "404 GET /gallery/moved", "403 PUT /v1/buckets/gallery/settings?public_read=true")
	expectS3Value(t, "the completion for a new key", c.uploadMultipart(scanner, "multipart"), "<nil>")
	expectS3Value(t, "the completion for an existing key", c.uploadMultipart(scanner, "photo"), "AccessDenied")
	sdk := c.newS3ClientAs(scanner)
	outcome := mustSucceed(sdk.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: new("gallery"), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("photo")}}}}))(t)
	expectS3Value(t, "the error count of DeleteObjects", len(outcome.Errors), 1)
	_, _, body := c.sendAs(scanner, 1, "GET /gallery/photo", "")
	expectS3Value(t, "the content", body, "photo")

	var writers sync.WaitGroup
	var successCount atomic.Int32
	for index := range 8 {
		writers.Go(func() {
			if _, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("gallery"), Key: new("contended"), Body: strings.NewReader(fmt.Sprint(index))}); err == nil {
				successCount.Add(1)
			}
		})
	}
	writers.Wait()
	expectS3Value(t, "the number of successful concurrent puts", successCount.Load(), 1)
}

func (c *s3Cluster) checkAuditLog(t *testing.T) {
	editor := c.createCredential("editor", "--allow-purge")
	for _, line := range []string{
		"PUT /gallery/a", "PUT /gallery/a", "PUT /v1/buckets/gallery/objects/b?move_from=gallery/a", "DELETE /gallery/b", "DELETE /gallery/absent",
		"PUT /temporary", "DELETE /v1/buckets/temporary", "DELETE /v1/files/" + c.UploadOnce([]byte("unnamed")).Hash, "DELETE /v1/files/" + formatHash("photo"),
	} {
		c.sendAs(editor, 0, line, "")
	}
	c.uploadMultipart(editor, "c")
	c.uploadMultipart(editor, "c")
	nodes := c.Manifest().Nodes
	log := mustSucceed(os.ReadFile(nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Role == localcluster.RoleGateway })].LogFile))(t)
	var records []string
	for _, match := range regexp.MustCompile(`action=(.*) confirmed=true credential=editor access_key=`+editor.AccessKey+` client=127`).FindAllSubmatch(log, -1) {
		records = append(records, string(match[1]))
	}
	expectS3Value(t, "the audit log", strings.Join(records, "; "), "overwrite bucket=gallery key=a; move bucket=gallery key=a destination_bucket=gallery destination_key=b; delete bucket=gallery key=b; "+
		"delete_bucket bucket=temporary; delete sha256="+formatHash("unnamed")+"; overwrite bucket=gallery key=c")
}

func (c *s3Cluster) checkDryRun(t *testing.T) {
	directory := c.writeTree(map[string]string{"same": "same", "changed": "old"})
	c.expectSummary(cliutil.ExitSuccess, [4]int{2, 0, 0, 0}, "put", "--dry-run", directory, "drafts")
	c.runClient(cliutil.ExitNotFound, "ls", "drafts")
	c.runClient(cliutil.ExitSuccess, "put", directory, "drafts")
	listing, hash, newPath := c.runClient(cliutil.ExitSuccess, "ls", "--json", "drafts"), c.UploadOnce([]byte("kept")).Hash, filepath.Join(directory, "new")
	c.Require(os.WriteFile(filepath.Join(directory, "changed"), []byte("changed"), 0o600))
	c.Require(os.WriteFile(newPath, []byte("new"), 0o600))
	c.expectSummary(cliutil.ExitConflict, [4]int{1, 1, 0, 1}, "put", "--dry-run", directory, "drafts")
	c.Require(os.Chtimes(filepath.Join(directory, "same"), time.Time{}, time.Unix(1e9, 0)))
	c.expectSummary(cliutil.ExitSuccess, [4]int{3, 0, 0, 0}, "put", "--dry-run", "--overwrite", directory, "drafts")
	c.expectSummary(cliutil.ExitSuccess, [4]int{2, 0, 0, 0}, "rm", "--dry-run", "-r", "drafts")
	for expected, arguments := range map[string][]string{
		"would be stored: drafts/new": {"put", newPath, "drafts/"}, "would be stored: " + formatHash("new"): {"put", newPath},
		"would be deleted: drafts/same": {"rm", "drafts/same"}, "would be deleted: " + hash: {"rm", hash}, "no change: drafts/absent": {"rm", "drafts/absent"},
	} {
		expectS3Value(t, "the output", c.runClient(cliutil.ExitSuccess, append(arguments, "--dry-run")...), expected+"\n")
	}
	expectS3Value(t, "the listing after the dry runs", c.runClient(cliutil.ExitSuccess, "ls", "--json", "drafts"), listing)
	c.runClient(cliutil.ExitSuccess, "stat", hash)
	c.runClient(cliutil.ExitNotFound, "stat", formatHash("new"))
}
