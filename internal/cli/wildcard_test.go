package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// checkTwoFiles runs the check for the bucket 1999 against a gateway that answers availablePath with an empty result, and the rest with 503.
func checkTwoFiles(t *testing.T, availablePath string) (bool, error) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != availablePath {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	archive, err := client.New(client.Options{Gateways: []string{server.URL}, MaxAttempts: 1})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	first, second := filepath.Join(t.TempDir(), "cover.jpg"), filepath.Join(t.TempDir(), "cover.jpg")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(first, nil, 0o600), os.WriteFile(second, nil, 0o600)))
	var run batchRun
	run.archive = archive
	return run.isWildcardExpansion(t.Context(), first, second, "1999")
}

func TestWildcardCheckFailsIfBucketIsUnknown(t *testing.T) {
	if _, err := checkTwoFiles(t, ""); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the check returned %v; expected ErrUnavailable", err)
	}
}

func TestWildcardCheckNeedsOnlyListOfBuckets(t *testing.T) {
	if isExpansion, err := checkTwoFiles(t, "/v1/buckets"); !isExpansion || err != nil {
		t.Errorf("the check returned %t and %v; expected an expansion", isExpansion, err)
	}
}
