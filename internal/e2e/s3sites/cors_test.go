//go:build unix

package s3sites

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func (s site) presignGet(key string) string {
	s.T.Helper()
	return requireResult(s3.NewPresignClient(s.NewS3Client(1)).PresignGetObject(s.T.Context(), &s3.GetObjectInput{Bucket: s.bucket, Key: &key}))(s).URL
}

// describeCORS returns whether a request succeeds, and its allowed origin.
func (s site) describeCORS(method, url string, headers ...string) string {
	s.T.Helper()
	response := s.sendRequest(method, url, "", headers...)
	return fmt.Sprint(response.StatusCode < 300, " ", response.Header.Get("Access-Control-Allow-Origin"))
}

func testCORS(s site) {
	const allowed, other, announcesPut = "Origin: https://www.example.org", "Origin: https://example.org.other.test", "Access-Control-Request-Method: PUT"
	s.putObject("photo", "content")
	ctx, link, apiURL := s.T.Context(), s.presignGet("photo"), s.Manifest().Gateways[1]+"/v1/buckets/cors/objects/photo"
	token := "Authorization: Bearer " + s.Manifest().Token
	s.expectEqual("a link without rules", s.describeCORS(http.MethodGet, link, allowed), "true ")

	configuration := &types.CORSConfiguration{CORSRules: []types.CORSRule{{
		AllowedOrigins: []string{"https://*.example.org"}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"X-Amz-*", "Authorization"},
		ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(int32(30)),
	}}}
	requireResult(s.s3.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: s.bucket, CORSConfiguration: configuration}))(s)
	stored := requireResult(s.s3.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: s.bucket}))(s).CORSRules[0]
	s.expectEqual("the rule", fmt.Sprint(stored.AllowedOrigins, stored.AllowedMethods, stored.AllowedHeaders, stored.ExposeHeaders, *stored.MaxAgeSeconds),
		"[https://*.example.org] [GET PUT] [X-Amz-* Authorization] [ETag] 30")
	for url, credential := range map[string]string{link: "Accept: */*", apiURL: token} {
		s.expectEqual("the answers of "+url, strings.Join([]string{
			s.describeCORS(http.MethodGet, url, allowed, credential),
			s.describeCORS(http.MethodGet, url+"x", allowed, credential),
			s.describeCORS(http.MethodOptions, url, allowed, announcesPut, "Access-Control-Request-Headers: authorization,x-amz-date"),
		}, ","), "true https://www.example.org,false https://www.example.org,true https://www.example.org")
		s.expectEqual("the refusals of "+url, strings.Join([]string{
			s.describeCORS(http.MethodGet, url, other, credential),
			s.describeCORS(http.MethodOptions, url, other, announcesPut),
			s.describeCORS(http.MethodOptions, url, allowed, "Access-Control-Request-Method: DELETE"),
			s.describeCORS(http.MethodOptions, url, allowed, announcesPut, "Access-Control-Request-Headers: x-amz-date, content-type"),
		}, ","), "true ,false ,false ,false ")
		s.expectEqual("Vary without an origin", s.sendRequest(http.MethodGet, url, "", credential).Header["Vary"], "[Origin]")
	}
	s.expectEqual("an anonymous read", s.describeCORS(http.MethodGet, s.getURL("/photo"), allowed), "false https://www.example.org")
	// The HTTP API shares its origin with the dashboard's cookie.
	s.expectEqual("the HTTP API's credentials mode", s.sendRequest(http.MethodGet, apiURL, "", allowed, token).Header["Access-Control-Allow-Credentials"], "[]")

	configuration.CORSRules[0].AllowedMethods = []string{"PATCH"}
	s.expectEqual("an invalid rule", getErrorCode(s.s3.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: s.bucket, CORSConfiguration: configuration})), "InvalidRequest")
	if result := s.RunCommand("bucket", "set", "cors", "--public-read", "--cors-origin", "www.example.org/upload"); result.ExitCode == cliutil.ExitSuccess {
		s.T.Errorf("an origin with a path is accepted: %s", result.Output)
	}
	s.setBucket("--public-read")
	s.expectEqual("a preflight in a public bucket", s.describeCORS(http.MethodOptions, link, allowed, announcesPut), "true https://www.example.org")
	s.setBucket("--cors-origin", "")
	s.expectEqual("a public bucket without rules", strings.Join([]string{
		s.describeCORS(http.MethodGet, link, other), s.describeCORS(http.MethodOptions, link, other, "Access-Control-Request-Method: GET"),
		s.describeCORS(http.MethodOptions, link, allowed, announcesPut),
	}, ","), "true *,true *,false ")
}
