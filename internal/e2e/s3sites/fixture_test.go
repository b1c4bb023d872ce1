//go:build unix

package s3sites

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// site is a test's own bucket in the shared cluster.
type site struct {
	*clustertest.Cluster
	s3     *s3.Client
	bucket *string
}

// TestSites runs every test of the package on one cluster.
func TestSites(t *testing.T) {
	shared := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.GatewayCount = localcluster.GeneratePeers(4), 3, 2
		options.GatewayCacheBytes = 16 << 20
		options.EditNode = func(node *localcluster.Node) {
			if node.Role == localcluster.RoleGateway {
				node.Command = append(node.Command, "--s3-domain=s3.sites.test")
			}
		}
	})
	for name, run := range map[string]func(site){
		"acls": testACLs, "browser": testBrowser, "cors": testCORS, "defaults": testDefaults, "form": testForm, "form-refusals": testFormRefusals,
		"url-encoding": testURLEncoding, "version-selection": testVersionSelection,
		"public-url": testPublicURL, "tags": testTags, "version-listing": testVersionListing, "version-permissions": testVersionPermissions,
		"versions": testVersions, "equal-versions": testEqualVersions, "presigned-put": testPresignedPut,
		"link-content": testLinkServesOnlyItsContent, "prefix-changes": testPrivatePrefixChanges,
		"current-version": testDeleteOfCurrentVersion, "checksum-types": testChecksumTypes,
		"private-prefix": testPrivatePrefix, "omeka": testOmekaRequests, "ruby-sdk": testRubySDK, "javascript-sdk": testJavaScriptSDK,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := *shared
			cluster.T = t
			cluster.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+name, nil)
			run(site{&cluster, cluster.NewS3Client(0), &name})
		})
	}
}

// requireResult returns a function that ends its test after an error, and otherwise returns value.
func requireResult[Value any](value Value, err error) func(site) Value {
	return func(s site) Value {
		s.T.Helper()
		s.Require(err)
		return value
	}
}

// expectEqual compares the values' printed forms.
func (s site) expectEqual(subject string, actual, expected any) {
	s.T.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		s.T.Errorf("%s is %v; expected %v", subject, actual, expected)
	}
}

func getErrorCode(_ any, err error) string {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return response.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

// putObject returns the version ID.
func (s site) putObject(key, content string) *string {
	s.T.Helper()
	return requireResult(s.s3.PutObject(s.T.Context(), &s3.PutObjectInput{Bucket: s.bucket, Key: &key, Body: strings.NewReader(content)}))(s).VersionId
}

// readObject returns the content, or the error's code. It reads from the other gateway than s.s3 writes to.
func (s site) readObject(key string, versionID *string) string {
	s.T.Helper()
	output, err := s.NewS3Client(1).GetObject(s.T.Context(), &s3.GetObjectInput{Bucket: s.bucket, Key: &key, VersionId: versionID})
	if err != nil {
		return getErrorCode(nil, err)
	}
	defer output.Body.Close()
	return string(requireResult(io.ReadAll(output.Body))(s))
}

func (s site) getURL(path string) string {
	return s.Manifest().S3.Endpoints[1] + "/" + *s.bucket + path
}

// sendRequest sends no credential of its own, and follows no redirect. Each header is "Name: value".
func (s site) sendRequest(method, url, body string, headers ...string) clustertest.Response {
	s.T.Helper()
	request := requireResult(http.NewRequestWithContext(s.T.Context(), method, url, strings.NewReader(body)))(s)
	request.Close = true
	for _, line := range headers {
		name, value, _ := strings.Cut(line, ": ")
		request.Header.Set(name, value)
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	s.Require(err)
	defer response.Body.Close()
	return clustertest.Response{StatusCode: response.StatusCode, Header: response.Header, Body: requireResult(io.ReadAll(response.Body))(s)}
}

func (s site) setBucket(flags ...string) {
	s.T.Helper()
	s.RequireCommand(cliutil.ExitSuccess, append([]string{"bucket", "set", *s.bucket}, flags...)...)
}

// createClient returns a client with a new credential, once its gateway knows that.
func (s site) createClient(flags ...string) *s3.Client {
	s.T.Helper()
	access := localcluster.S3Access{Endpoints: s.Manifest().S3.Endpoints}
	s.RequireOperatorCommand(cliutil.ExitSuccess, &access, append([]string{"credentials", "create", *s.bucket}, flags...)...)
	api := clustertest.NewS3Client(access, 0)
	s.WaitUntil(func() error {
		_, err := api.ListBuckets(s.T.Context(), &s3.ListBucketsInput{})
		return err
	})
	return api
}
