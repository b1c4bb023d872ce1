package check

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestErrorInCompletionBodyKeepsItsStatus(t *testing.T) {
	for code, expected := range map[string]int{"ServiceUnavailable": http.StatusServiceUnavailable, "InternalError": http.StatusInternalServerError} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, " <Error><Code>%s</Code></Error>", code)
		}))
		t.Cleanup(server.Close)
		client := s3.New(s3.Options{BaseEndpoint: &server.URL, Region: "test", UsePathStyle: true, Retryer: aws.NopRetryer{}})
		_, err := client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: aws.String("bucket"), Key: aws.String("key"), UploadId: aws.String("id")})
		if actual := getS3Status(err); actual != expected {
			t.Errorf("the status of %v is %d; expected %d", err, actual, expected)
		}
	}
}
