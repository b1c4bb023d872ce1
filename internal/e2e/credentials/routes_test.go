//go:build unix

package credentials

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// credentialFlags has the columns of the table.
var credentialFlags = map[string][]string{
	"purge": {"--allow-purge"}, "write": nil, "append": {"--append-only"}, "read": {"--read-only"}, "drop": {"--write-only"},
	"bucket": {"--bucket", "gifts", "--allow-purge"}, "prefix": {"--prefix", "gifts/smith", "--allow-purge"},
	"prefix-read": {"--prefix", "s3://gifts/smith/", "--read-only"}, "prefix-drop": {"--prefix", "gifts/smith", "--write-only", "--lifetime", "1h"},
	"audit": {"--role", "audit"}, "backup": {"--role", "backup"}, "invite": {"--role", "invite"},
}

// The credentials that may do something: in the cluster, in the bucket gifts, and under gifts/smith.
const (
	clusterPurgers = "purge "
	bucketPurgers  = clusterPurgers + "bucket "
	smithPurgers   = bucketPurgers + "prefix "

	clusterDeleters = "purge write "
	bucketDeleters  = clusterDeleters + "bucket "
	smithDeleters   = bucketDeleters + "prefix "

	clusterCopiers = clusterDeleters + "append "
	bucketCopiers  = clusterCopiers + "bucket "
	smithCopiers   = bucketCopiers + "prefix "

	clusterWriters = clusterCopiers + "drop "
	bucketWriters  = clusterWriters + "bucket "
	smithWriters   = bucketWriters + "prefix prefix-drop "

	clusterReaders = clusterCopiers + "read "
	bucketReaders  = clusterReaders + "bucket "
	smithReaders   = bucketReaders + "prefix prefix-read "

	clusterListers = clusterReaders + "audit "
	bucketListers  = bucketReaders + "audit "
	smithListers   = smithReaders + "audit "

	bucketUsers = smithListers + "drop prefix-drop "
)

// routeCase is a row of the table. In request, "S3" selects that endpoint, and a header or a bulk change can follow the path. {new} is an unused
// key, and {old} that of an object which the row may destroy, both in gifts/smith/, gifts/smithson/ and staff/. {hash} is the content of the
// keys "photo" there, and {spare} an unnamed file's. The credential "write" has created the multipart uploads {upload} and {other}, of which the
// row may end the second, and the sender has created {own}.
type routeCase struct{ request, allowed string }

var routeCases = []routeCase{
	{"GET /v1/status", clusterListers},
	{"GET /metrics", clusterListers},
	{"GET /v1/reads", clusterListers},
	{"GET /v1/catalog-log", clusterListers},
	{"GET /dashboard/api/risks", clusterListers},
	{"GET /v1/limits", bucketUsers},
	{"GET /v1/buckets", bucketUsers},
	{"GET /v1/deleted", smithListers},
	{"GET /v1/usage", smithListers},
	{"POST /v1/fsck", "audit"},
	{"POST /v1/backups", "backup"},
	{"POST /v1/invitations", "invite"},
	{"GET /v1/invitations", "invite"},

	{"PUT /v1/files", clusterWriters},
	{"GET /v1/files/{hash}", clusterReaders},
	{"GET /v1/files/{hash} X-Holdfast-Name:gifts/smith/photo", smithReaders},
	{"GET /v1/files/{hash} X-Holdfast-Name:gifts/smithson/photo", bucketReaders},
	{"GET /v1/files/{hash}/confirmation", clusterCopiers},
	{"GET /v1/files/{hash}/confirmation X-Holdfast-Name:gifts/smith/photo", smithCopiers},
	{"GET /v1/files/{hash}/copies", clusterListers},
	{"GET /v1/files/{hash}/checked-copies", clusterListers},
	{"GET /v1/files/{hash}/versions", clusterListers},
	{"GET /v1/files/{hash}/names", smithListers},
	{"DELETE /v1/files/{spare}", clusterPurgers},
	{"PUT /v1/files/{spare}/takedown", clusterPurgers},
	{"GET /v1/files/{spare}/takedown", clusterPurgers + "audit"},
	{"GET /v1/files/{spare}/removed-names", clusterPurgers + "audit"},
	{"GET /v1/takedowns", clusterPurgers + "audit"},
	{"DELETE /v1/files/{spare}/takedown", clusterPurgers},

	{"PUT /v1/buckets/gifts", smithWriters},
	{"PUT /v1/buckets/staff", clusterWriters},
	{"DELETE /v1/buckets/gifts", bucketDeleters},
	{"PUT /v1/buckets/gifts/settings?public_read=invalid", clusterDeleters},
	{"PUT /v1/buckets/gifts/private", clusterDeleters},
	{"PUT /v1/buckets/gifts/cors?origins=invalid", bucketDeleters},
	{"GET /v1/buckets/gifts/usage", bucketListers},
	{"GET /v1/buckets/staff/usage", clusterListers},
	{"GET /v1/buckets/gifts", bucketListers},
	{"GET /v1/buckets/gifts?prefix=smith", bucketListers},
	{"GET /v1/buckets/gifts?prefix=smith/", smithListers},
	{"GET /v1/buckets/gifts?key=smith/photo", bucketListers},
	{"GET /v1/buckets/staff?prefix=smith/", clusterListers},
	{"GET /v1/changes", clusterListers},
	{"GET /v1/buckets/gifts/changes?prefix=smith", bucketListers},
	{"GET /v1/buckets/gifts/changes?prefix=smith/", smithListers},
	{"GET /v1/buckets/gifts/search?pattern=/smith/*", bucketListers},
	{"GET /v1/buckets/gifts/search?prefix=smith/", smithListers},
	{"GET /v1/buckets/gifts/deleted", bucketListers},
	{"GET /v1/buckets/gifts/deleted?prefix=smith/", smithListers},
	{"GET /v1/buckets/gifts/versions", bucketListers},
	{"GET /v1/buckets/gifts/versions?prefix=smith/", smithListers},
	{"GET /v1/buckets/gifts/versions?key=smith/photo", smithListers},
	{"GET /v1/buckets/gifts/versions?key=smithson/photo&prefix=smith/", bucketListers},

	{"GET /v1/buckets/gifts/objects/smith/photo", smithReaders},
	{"GET /v1/buckets/gifts/objects/smithson/photo", bucketReaders},
	{"GET /v1/buckets/staff/objects/photo", clusterReaders},
	{"GET /v1/buckets/gifts/metadata/smith", smithReaders},
	{"PUT /v1/buckets/gifts/objects/smith?copy_from=gifts/smith/photo", bucketCopiers},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?copy_from=gifts/smith", bucketCopiers},
	{"DELETE /v1/buckets/gifts/objects/smith", bucketDeleters},
	{"GET /v1/buckets/gifts/metadata/smithson/photo", bucketReaders},
	{"GET /v1/buckets/gifts/admission/smith/photo?size=1&sha256={hash}", smithCopiers},
	{"GET /v1/buckets/gifts/admission/smithson/photo?size=1&sha256={hash}", bucketCopiers},
	{"GET /v1/buckets/gifts/links/smith/photo", smithReaders},
	{"GET /v1/buckets/gifts/links/smithson/photo", bucketReaders},
	{"PUT /v1/buckets/gifts/objects/smith/{new}", smithWriters},
	{"PUT /v1/buckets/gifts/objects/smithson/{new}", bucketWriters},
	{"PUT /v1/buckets/gifts/objects/smith/{old}", smithDeleters},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?attach={hash}", clusterCopiers},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?copy_from=gifts/smith/photo", smithCopiers},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?copy_from=gifts/smithson/photo", bucketCopiers},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?copy_from=staff/photo", clusterCopiers},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?move_from=gifts/smith/{old}", smithDeleters},
	{"PUT /v1/buckets/gifts/objects/smith/{new}?move_from=gifts/smithson/{old}", bucketDeleters},
	{"PUT /v1/buckets/gifts/metadata/smith/{old} X-Holdfast-Sha256:{hash} Content-Type:image/png", smithDeleters},
	{"DELETE /v1/buckets/gifts/objects/smith/{old}", smithDeleters},
	{"DELETE /v1/buckets/gifts/objects/smithson/{old}", bucketDeleters},
	{"DELETE /v1/buckets/gifts/objects/smith/{old}?purge=true", smithPurgers},
	{"DELETE /v1/buckets/gifts/objects/smithson/{old}?purge=true&version=0000000000000001", bucketPurgers},
	{"PUT /v1/buckets/gifts/undelete/smith/{new}", smithCopiers},
	{"PUT /v1/buckets/gifts/undelete/smithson/{new}", bucketCopiers},
	{`POST /v1/buckets/gifts/bulk {"action":"delete","key":"smith/{old}"}`, smithDeleters},
	{`POST /v1/buckets/gifts/bulk {"action":"delete","key":"smithson/{old}"}`, bucketDeleters},
	{`POST /v1/buckets/gifts/bulk {"action":"purge","key":"smith/{old}"}`, smithPurgers},
	{`POST /v1/buckets/gifts/bulk {"action":"undelete","key":"smithson/{new}"}`, bucketCopiers},
	{`POST /v1/buckets/gifts/bulk {"action":"copy","key":"smith/{new}","source":"staff/photo"}`, clusterCopiers},
	{`POST /v1/buckets/gifts/bulk {"action":"copy","key":"smith/{old}","source":"gifts/smith/photo","overwrite":true,"source_sha256":"{hash}"}`, smithCopiers},
	{`POST /v1/buckets/gifts/bulk {"action":"move","key":"smith/{new}","source":"gifts/smithson/{old}"}`, bucketDeleters},
	{"GET /files/api/content-ticket?bucket=gifts&key=smith/photo", smithReaders},
	{"GET /files/api/content-ticket?bucket=gifts&key=smithson/photo", bucketReaders},

	{"S3 GET /", bucketUsers},
	{"S3 HEAD /gifts", bucketUsers},
	{"S3 HEAD /staff", clusterListers + "drop"},
	{"S3 GET /gifts?location", bucketUsers},
	{"S3 PUT /gifts", smithWriters},
	{"S3 DELETE /gifts", bucketDeleters},
	{"S3 GET /gifts?tagging", bucketReaders},
	{"S3 GET /gifts?cors", bucketReaders},
	{"S3 DELETE /gifts?tagging", bucketDeleters},
	{"S3 DELETE /gifts?lifecycle", bucketWriters},
	{"S3 GET /gifts", bucketListers},
	{"S3 GET /gifts?list-type=2&prefix=smith", bucketListers},
	{"S3 GET /gifts?list-type=2&prefix=smith/", smithListers},
	{"S3 GET /gifts?versions", bucketListers},
	{"S3 GET /gifts?versions&prefix=smith/", smithListers},
	{"S3 GET /gifts?uploads", bucketListers},
	{"S3 GET /gifts?uploads&prefix=smith/", smithListers},
	{"S3 GET /gifts/smith/photo", smithReaders},
	{"S3 HEAD /gifts/smithson/photo", bucketReaders},
	{"S3 GET /gifts/smithson/photo?versionId=0000000000000001", bucketReaders},
	{"S3 GET /gifts/smith/photo?tagging", smithReaders},
	{"S3 GET /gifts/smithson/photo?acl", bucketReaders},
	{"S3 PUT /gifts/smith/{new}", smithWriters},
	{"S3 PUT /gifts/smithson/{new}", bucketWriters},
	{"S3 PUT /gifts/smith/{old}", smithDeleters},
	{"S3 PUT /gifts/smith/{new} X-Amz-Copy-Source:gifts/smith/photo", smithCopiers},
	{"S3 PUT /gifts/smith/{new} X-Amz-Copy-Source:gifts/smithson/photo", bucketCopiers},
	{"S3 PUT /gifts/smith/{new} X-Amz-Copy-Source:gifts/smithson/photo?versionId=0000000000000001", bucketCopiers},
	{"S3 POST /gifts/smith/{new}?uploads", smithWriters},
	{"S3 POST /gifts/smithson/{new}?uploads", bucketWriters},
	{"S3 GET /gifts/smith/film?uploadId={upload}", smithWriters + "read prefix-read"},
	{"S3 PUT /gifts/smith/film?uploadId={upload}&partNumber={part}", smithDeleters},
	{"S3 PUT /gifts/smith/film?uploadId={own}&partNumber=1", smithWriters},
	{"S3 POST /gifts/smith/film?uploadId={upload}", smithDeleters},
	{"S3 POST /gifts/smith/film?uploadId={own}", smithWriters},
	{"S3 DELETE /gifts/smith/film?uploadId={other}", smithDeleters},
	{"S3 DELETE /gifts/smith/film?uploadId={own}", smithWriters},
	{"S3 PUT /gifts/smith/film?uploadId={own}&partNumber=1 X-Amz-Copy-Source:gifts/smithson/photo", bucketCopiers},
	{"S3 PUT /gifts/smith/film?uploadId={upload}&partNumber={part} X-Amz-Copy-Source:gifts/smithson/photo", bucketDeleters},
	{"S3 DELETE /gifts/smith/{old}?tagging", smithDeleters},
	{"S3 DELETE /gifts/smith/{old}", smithDeleters},
	{"S3 DELETE /gifts/smithson/{old}", bucketDeleters},
	{"S3 DELETE /gifts/smith/{old}?versionId=0000000000000001", smithPurgers},
	{"S3 DELETE /gifts/smith/{old}?versionId=null", smithDeleters},
	{"S3 DELETE /gifts/smith", bucketDeleters},
	{"S3 POST /gifts?delete", bucketDeleters},
	{"S3 PUT /gifts/smithson/{old}?tagging", bucketDeleters},
	{"S3 PUT /gifts/smithson/{old}?acl X-Amz-Acl:private", bucketCopiers},
	{"S3 GET /gifts/smithson/photo?legal-hold", bucketReaders},
	{"S3 GET /gifts/smithson/photo?retention", bucketReaders},
	{"S3 GET /gifts?versioning", bucketUsers},
	{"S3 GET /gifts?object-lock", bucketUsers},
	{"S3 PUT /gifts?versioning", bucketWriters},
	{"S3 PUT /gifts?acl X-Amz-Acl:private", bucketWriters},
	{"S3 PUT /gifts?encryption", bucketWriters},
	{"S3 PUT /gifts?cors", bucketDeleters},
	{"S3 PUT /gifts?tagging", bucketDeleters},
	{"S3 DELETE /gifts?cors", bucketDeleters},
}

// listSettingCases has the rows of the bucket settings that only exist with their default value.
func listSettingCases() (rows []routeCase) {
	for _, setting := range strings.Fields("ownershipControls policy replication website publicAccessBlock encryption") {
		rows = append(rows, routeCase{"S3 GET /gifts?" + setting, bucketReaders}, routeCase{"S3 DELETE /gifts?" + setting, bucketWriters})
	}
	for _, setting := range strings.Fields("acl lifecycle accelerate logging notification requestPayment analytics intelligent-tiering inventory metrics policyStatus") {
		rows = append(rows, routeCase{"S3 GET /gifts?" + setting, bucketReaders})
	}
	return rows
}

var requestSeriesPattern = regexp.MustCompile(`(?m)^holdfast_(\w+)_requests_total\{operation="(\w+)",status="(\d+)"\}`)

// requireEveryOperationRefused fails for an operation of either API that has no row, because each row refuses some credential.
func (c testCluster) requireEveryOperationRefused() {
	// PostObject has its credential in its form, and its own test. The others need none.
	isRefused := map[string]bool{"s3 PostObject": true, "http health": true, "http preflight": true, "http unrouted": true}
	for _, match := range requestSeriesPattern.FindAllStringSubmatch(string(c.RequireStatus(http.StatusOK, http.MethodGet, "/metrics", nil).Body), -1) {
		operation := match[1] + " " + match[2]
		isRefused[operation] = isRefused[operation] || match[3] == "403"
	}
	if !isRefused["http read"] || !isRefused["s3 GetObject"] {
		c.T.Errorf("the metrics lack the reads of an API: %v", isRefused)
	}
	for operation, hasRow := range isRefused {
		if !hasRow {
			c.T.Errorf("routeCases has no row for the operation %s", operation)
		}
	}
}

// sendAs repeats a request that gets 503. headers are NAME:VALUE.
func (c testCluster) sendAs(sender credential, isS3 bool, method, path string, body []byte, headers ...string) (response clustertest.Response) {
	c.T.Helper()
	c.WaitUntil(func() error {
		base := c.Manifest().Gateways[0]
		if isS3 {
			base = c.Manifest().S3.Endpoints[0]
		}
		request, err := http.NewRequestWithContext(c.T.Context(), method, base+path, bytes.NewReader(body))
		c.Require(err)
		for _, header := range headers {
			name, value, _ := strings.Cut(header, ":")
			request.Header.Set(name, value)
		}
		if request.Header.Set("Authorization", "Bearer "+sender.Token); isS3 {
			payloadHash, keys := fmt.Sprintf("%x", sha256.Sum256(body)), aws.Credentials{AccessKeyID: sender.AccessKey, SecretAccessKey: sender.SecretKey}
			request.Header.Set("X-Amz-Content-Sha256", payloadHash)
			c.Require(v4.NewSigner().SignHTTP(c.T.Context(), keys, request, payloadHash, "s3", clustertest.S3Region, time.Now()))
		}
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		response = clustertest.Response{StatusCode: answer.StatusCode, Header: answer.Header}
		if response.Body, err = io.ReadAll(answer.Body); answer.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s %s has status 503: %s", method, path, response.Body)
		}
		return err
	})
	return response
}

func makeBody(fields []string, key string) []byte {
	switch method, path := fields[0], fields[1]; {
	case strings.HasSuffix(path, "?delete"):
		return fmt.Appendf(nil, "<Delete><Object><Key>smithson/%s</Key></Object></Delete>", key)
	case method == http.MethodPost && strings.Contains(path, "?uploadId"):
		return []byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>absent</ETag></Part></CompleteMultipartUpload>")
	case strings.HasSuffix(path, "?tagging") && method == http.MethodPut:
		return []byte("<Tagging><TagSet></TagSet></Tagging>")
	case strings.HasSuffix(path, "?cors") && method == http.MethodPut:
		return []byte("<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
	case method == http.MethodPut && strings.HasSuffix(path, "/takedown"):
		return []byte(`{"reason": "test"}`)
	case method == http.MethodPut && len(fields) == 2 && (path == "/v1/files" || strings.Contains(path, "partNumber") ||
		strings.Contains(path, "/smith") && !strings.ContainsAny(path, "?") && !strings.Contains(path, "undelete")):
		return clustertest.MakeContent(100)
	}
	return nil
}

// createUpload returns the ID of a new multipart upload.
func (c testCluster) createUpload(sender credential, name string) string {
	_, rest, _ := strings.Cut(string(c.sendAs(sender, true, http.MethodPost, "/"+name+"?uploads", nil).Body), "<UploadId>")
	uploadID, _, _ := strings.Cut(rest, "<")
	return uploadID
}

func TestEveryRouteAdmitsExactlyItsCredentials(t *testing.T) {
	c, content := startCluster(t, 1), clustertest.MakeContent(1000)
	for _, name := range []string{"gifts/smith/photo", "gifts/smithson/photo", "staff/photo"} {
		c.putObject(name, content)
	}
	senders := map[string]credential{}
	for label, flags := range credentialFlags {
		senders[label] = c.createCredential(flags...)
	}
	hash, spareHash, uploadID := fmt.Sprintf("%x", sha256.Sum256(content)), c.Upload(clustertest.MakeContent(100)).Hash, c.createUpload(senders["write"], "gifts/smith/film")
	number := 0
	for _, row := range slices.Concat(routeCases, listSettingCases()) {
		for label, sender := range senders {
			number++
			oldKey := fmt.Sprint("old", number)
			request := strings.NewReplacer("{new}", fmt.Sprint("new", number), "{old}", oldKey, "{hash}", hash, "{spare}", spareHash,
				"{upload}", uploadID, "{part}", fmt.Sprint(number)).Replace(row.request)
			for placeholder, creator := range map[string]credential{"{own}": sender, "{other}": senders["write"]} {
				if strings.Contains(request, placeholder) {
					request = strings.ReplaceAll(request, placeholder, c.createUpload(creator, "gifts/smith/film"))
				}
			}
			for _, directory := range []string{"smith/", "smithson/"} {
				if strings.Contains(request, directory+oldKey) {
					c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath("gifts/"+directory+oldKey)+"?copy_from=staff/photo", nil)
				}
			}
			request, isS3 := strings.CutPrefix(request, "S3 ")
			fields := strings.Fields(request)
			body := makeBody(fields, oldKey)
			if strings.HasSuffix(fields[1], "/bulk") {
				body, fields = []byte(`{"changes":[`+fields[2]+"]}"), fields[:2]
			}
			response := c.sendAs(sender, isS3, fields[0], fields[1], body, fields[2:]...)
			isDenied := response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusUnauthorized || bytes.Contains(response.Body, []byte(`"status":403`)) ||
				bytes.Contains(response.Body, []byte("<Code>AccessDenied"))
			if isAllowed := slices.Contains(strings.Fields(row.allowed), label); isDenied == isAllowed || response.StatusCode >= http.StatusInternalServerError ||
				bytes.Contains(response.Body, []byte("unknown_route")) || bytes.Contains(response.Body, []byte("SignatureDoesNotMatch")) {
				t.Errorf("%s as %s has status %d, although allowed is %t: %.200s", row.request, label, response.StatusCode, isAllowed, response.Body)
			}
		}
	}
	c.requireEveryOperationRefused()
	// The operations that every credential may call omit the other names.
	for path, isS3 := range map[string]bool{
		"/v1/buckets": false, "/v1/usage": false, "/v1/deleted": false, "/v1/files/" + hash + "/names": false, "/": true,
		"/v1/buckets/gifts/versions?key=smith": false, "/gifts?versions&prefix=smith/&key-marker=smiths": true,
	} {
		if body := c.sendAs(senders["prefix"], isS3, http.MethodGet, path, nil).Body; bytes.Contains(body, []byte("staff")) || bytes.Contains(body, []byte("smithson")) {
			t.Errorf("GET %s shows a name outside the prefix: %.500s", path, body)
		}
	}
}

func TestCommandsWorkWithinPrefix(t *testing.T) {
	c, source := startCluster(t, 1), t.TempDir()
	c.Require(os.WriteFile(filepath.Join(source, "letter.txt"), []byte("letter"), 0o600))
	donor, curator := c.createCredential("--write-only", "--prefix", "new-bucket/smith").Token, c.createCredential("--prefix", "new-bucket/smith").Token
	run := func(token string, expected cliutil.ExitCode, arguments ...string) string {
		t.Helper()
		return string(c.RequireCommand(expected, append(arguments, "--token", token)...))
	}
	for range 2 {
		run(donor, cliutil.ExitSuccess, "put", source, "new-bucket/smith")
		run(donor, cliutil.ExitSuccess, "put", filepath.Join(source, "letter.txt"), "new-bucket/smith/copy.txt")
	}
	c.Require(os.WriteFile(filepath.Join(source, "letter.txt"), []byte("forged"), 0o600))
	run(donor, cliutil.ExitConflict, "put", source, "new-bucket/smith")
	run(donor, cliutil.ExitDenied, "put", "--overwrite", source, "new-bucket/smith")
	run(donor, cliutil.ExitDenied, "put", source, "new-bucket/jones")
	run(donor, cliutil.ExitDenied, "ls", "new-bucket/smith")
	run(donor, cliutil.ExitDenied, "get", "new-bucket/smith/letter.txt")

	if content := run(curator, cliutil.ExitSuccess, "get", "new-bucket/smith/letter.txt"); content != "letter" {
		t.Errorf("the object is %q; expected the first upload", content)
	}
	for _, command := range []string{
		"ls", "ls new-bucket/smith", "stat new-bucket/smith/copy.txt", "link new-bucket/smith/copy.txt", "get new-bucket/smith " + t.TempDir(),
		"mv new-bucket/smith/copy.txt new-bucket/smith/moved.txt", "rm -r new-bucket/smith", "ls --deleted new-bucket/smith", "versions new-bucket/smith",
		"undelete -r new-bucket/smith",
	} {
		run(curator, cliutil.ExitSuccess, strings.Fields(command)...)
	}
	var usage client.BucketUsage
	c.Require(json.Unmarshal([]byte(run(curator, cliutil.ExitSuccess, "du", "new-bucket/smith", "--json")), &usage))
	if expected := (client.Usage{ObjectCount: 2, ObjectBytes: 12, VersionCount: 2, VersionBytes: 12, TotalBytes: 24}); usage.Usage != expected {
		t.Errorf("the prefix has the usage %+v; expected %+v", usage.Usage, expected)
	}
}

func TestCredentialAndItsLinksExpire(t *testing.T) {
	c := startCluster(t, 1)
	c.putObject("gifts/photo", []byte("photo"))
	c.putObject("gifts/photo/large", []byte("photo"))
	lasting, expiring := c.createCredential("--lifetime", "2h", "--prefix", "gifts/photo"), c.createCredential("--lifetime", "1s")
	var link client.Link
	c.Require(json.Unmarshal(c.sendAs(lasting, false, http.MethodGet, "/v1/buckets/gifts/links/photo/large", nil).Body, &link))
	if remaining := time.Until(link.ExpiresAt); remaining > 2*time.Hour || remaining < time.Hour {
		t.Errorf("the link expires in %v; expected the rest of the credential's 2 h", remaining)
	}
	c.WaitUntil(func() error {
		for path, isS3 := range map[string]bool{"/v1/buckets/gifts/objects/photo": false, "/gifts/photo": true} {
			if response := c.sendAs(expiring, isS3, http.MethodGet, path, nil); !bytes.Contains(response.Body, []byte("it expired at")) {
				return fmt.Errorf("GET %s has status %d", path, response.StatusCode)
			}
		}
		return nil
	})
	list := string(c.RequireCommand(cliutil.ExitSuccess, "credentials", "list", "--cluster-file", c.Manifest().ClusterFile))
	if lines := strings.Split(list, "\n"); len(lines) != 5 || !strings.Contains(lines[2], "valid") || !strings.HasSuffix(lines[2], "gifts/photo/") || !strings.Contains(lines[3], "expired") {
		t.Errorf("the list is\n%s", list)
	}
	// An expiring credential does not count as the last one that can write.
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "credentials", "revoke", c.Manifest().S3.AccessKey)
	for _, flags := range [][]string{
		{"--prefix", ""}, {"--prefix", "gifts"}, {"--prefix", "gifts/a*"}, {"--prefix", "gifts/../a"}, {"--role", ""}, {"--role", "admin"}, {"--lifetime", "0"},
		{"--role", "audit", "--bucket", "gifts"}, {"--write-only", "--read-only"},
	} {
		c.RequireOperatorCommand(cliutil.ExitUsage, nil, append([]string{"credentials", "create", "test"}, flags...)...)
	}
}
