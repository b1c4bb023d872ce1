package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestWildcardCheckFailsIfBucketIsUnknown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	archive, err := client.New(client.Options{Gateways: []string{server.URL}, MaxAttempts: 1})
	testutil.RequireNoError(t, err)
	defer archive.Close()
	first, second := filepath.Join(t.TempDir(), "cover.jpg"), filepath.Join(t.TempDir(), "cover.jpg")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(first, nil, 0o600), os.WriteFile(second, nil, 0o600)))
	var run batchRun
	run.archive = archive
	if _, err := run.isWildcardExpansion(t.Context(), first, second, "1999"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the check returned %v; expected ErrUnavailable", err)
	}
}
