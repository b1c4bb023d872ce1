package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlySignedRequestsCountAsUnaltered(t *testing.T) {
	for name, test := range map[string]struct {
		signature *signature
		header    string
		expected  bool
	}{
		"signed":             {&signature{signedHeaders: "host"}, "Accept", true},
		"signed range":       {&signature{signedHeaders: "host;range"}, "Range", true},
		"anonymous":          {nil, "Accept", false},
		"presigned":          {&signature{signedHeaders: "host", isPresigned: true}, "Accept", false},
		"proxy's range":      {&signature{signedHeaders: "host"}, "Range", false},
		"proxy's validation": {&signature{signedHeaders: "host;range"}, "If-None-Match", false},
	} {
		e := &exchange{signature: test.signature, request: &http.Request{Header: http.Header{test.header: {"value"}}}}
		if actual := e.isUnalteredRequest(); actual != test.expected {
			t.Errorf("%s: isUnalteredRequest is %v; expected %v", name, actual, test.expected)
		}
	}
}

func TestInterimResponsesGoOnlyToUnalteredRequestsOfKnownSDKs(t *testing.T) {
	const boto = "Boto3/1.35.0 Botocore/1.35.0"
	signed := &signature{signedHeaders: "host"}
	for name, test := range map[string]struct {
		protocol, userAgent string
		signature           *signature
		expected            bool
	}{
		"boto3":     {"HTTP/1.1", boto, signed, true},
		"aws CLI":   {"HTTP/1.1", "aws-cli/2.15.0", signed, true},
		"Ruby":      {"HTTP/1.1", "aws-sdk-ruby3/3.226.0", signed, true},
		"rclone":    {"HTTP/1.1", "rclone/v1.60.1", signed, false},
		"HTTP/1.0":  {"HTTP/1.0", boto, signed, false},
		"anonymous": {"HTTP/1.1", boto, nil, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder := httptest.NewRecorder()
			e := &exchange{writer: recorder, signature: test.signature, request: &http.Request{Proto: test.protocol, Header: http.Header{"User-Agent": {test.userAgent}}}}
			stop := e.startInterimResponses()
			timeout := 60 * time.Second
			if name == "Ruby" {
				timeout = 5 * time.Second // Mastodon's default
			}
			time.Sleep(timeout - time.Millisecond)
			if stop(); (recorder.Code == http.StatusContinue) != test.expected {
				t.Errorf("%s: the first status is %d; expected an interim response: %v", name, recorder.Code, test.expected)
			}
		})
	}
}
