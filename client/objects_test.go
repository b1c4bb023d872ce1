package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

var testName = client.Name{Bucket: "family", Key: "photo.jpg"}

func connectToHandler(t *testing.T, handler http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	archive, err := client.New(client.Options{Gateways: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return archive
}

func TestRedirectDoesNotTurnChangeIntoRead(t *testing.T) {
	archive := connectToHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/moved/") {
			http.Redirect(writer, request, "/moved"+request.URL.RequestURI(), http.StatusMovedPermanently)
			return
		}
		fmt.Fprint(writer, "{}")
	})
	_, putErr := archive.PutObject(t.Context(), testName, strings.NewReader("x"), 1, client.PutOptions{})
	for _, err := range []error{putErr, archive.DeleteObject(t.Context(), testName)} {
		if !strings.Contains(fmt.Sprint(err), "redirected") {
			t.Errorf("the change returned %v; expected an error about the redirect", err)
		}
	}
}

func TestOverwriteDuringDownloadIsConflict(t *testing.T) {
	for hashStep, expected := range []error{client.ErrNotFound, client.ErrConflict} {
		var version atomic.Int64
		archive := connectToHandler(t, func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "/metadata/") {
				fmt.Fprintf(writer, `{"bucket":"family","key":"photo.jpg","sha256":"%064x","size":1}`, version.Add(int64(hashStep)))
				return
			}
			http.Error(writer, `{"code":"not_found","message":"file not found"}`, http.StatusNotFound)
		})
		if _, err := archive.GetObject(t.Context(), testName, io.Discard); !errors.Is(err, expected) {
			t.Errorf("GetObject returned %v; expected %v", err, expected)
		}
	}
}
