package s3api

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

func TestPresignedLinkIsAccepted(t *testing.T) {
	credential := &auth.Credential{AccessKey: testCredential.AccessKeyID, SecretKey: testCredential.SecretAccessKey}
	for _, key := range []string{"plain/key.jpg", "a b/../é+"} {
		link := PresignRead(&url.URL{Scheme: "http", Host: "127.0.0.1:7401"}, names.Name{Bucket: "bucket", Key: key}, []byte(key), credential, testTime, time.Minute)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, link, nil)
		if err != nil {
			t.Fatal(err)
		}
		if verified, err := testVerifier.verifyRequest(request, request.URL.Query(), testTime); verified == nil {
			t.Errorf("the link %s is refused: %v", link, err)
		}
	}
}
