package s3api

import (
	"net/http"
	"testing"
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
