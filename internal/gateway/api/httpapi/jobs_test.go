package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// backupSession writes content, and then waits for the request's cancellation.
type backupSession struct {
	OperatorSession
	content []byte
}

func (s backupSession) WriteBackup(ctx context.Context, output io.Writer) (client.BackupSummary, error) {
	_, err := output.Write(s.content)
	<-ctx.Done()
	return client.BackupSummary{}, errors.Join(err, ctx.Err())
}

func (backupSession) Close() {}

// http10Transport forwards each request over HTTP/1.0, like nginx with its defaults.
type http10Transport struct {
	connection net.Conn
}

func (p http10Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	var encoded bytes.Buffer
	if err := request.Write(&encoded); err != nil {
		return nil, err
	}
	if _, err := p.connection.Write(bytes.Replace(encoded.Bytes(), []byte(" HTTP/1.1\r"), []byte(" HTTP/1.0\r"), 1)); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(p.connection), request)
	if err == nil && response.StatusCode == http.StatusOK {
		// The proxy ends the unfinished backup like a complete response.
		response.Body = io.NopCloser(io.LimitReader(response.Body, backupBufferBytes))
	}
	return response, err
}

func TestBackupOverHTTP10StreamsOnlyToClientThatVerifiesIt(t *testing.T) {
	content, keyring := bytes.Repeat([]byte("record"), backupBufferBytes), auth.NewKeyring(testAuthority)
	entry := &wire.Credential{AccessKey: "BACKUP", Limits: &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_BACKUP}}
	keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{entry}})
	token := auth.DeriveCredential(testAuthority, entry).GetToken()
	server := startServer(t, Config{Backend: &memoryBackend{}, Keyring: keyring, OpenSession: func(*slog.Logger) OperatorSession { return backupSession{content: content} }})
	dialProxy := func() *http.Client {
		connection, err := testutil.DialListener(t.Context(), server.listener)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		return &http.Client{Transport: http10Transport{connection}}
	}
	archive, err := client.New(client.Options{Gateways: []string{"http://localhost"}, Token: token, HTTPClient: dialProxy(), MaxAttempts: 1})
	testutil.RequireNoError(t, err)
	var output bytes.Buffer
	if _, err := archive.WriteBackup(t.Context(), &output); !errors.Is(err, client.ErrHashMismatch) || output.Len() != backupBufferBytes {
		t.Fatalf("the client received %d bytes with error %v; expected %d and a hash mismatch", output.Len(), err, backupBufferBytes)
	}
	for _, header := range []http.Header{{}, {"User-Agent": {"curl/8.0"}}, {"User-Agent": {"curl/8.0"}, "Idempotency-Key": {"nightly"}}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/v1/backups", nil)
		testutil.RequireNoError(t, err)
		request.Header = header.Clone()
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := dialProxy().Do(request)
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode != http.StatusBadRequest || !bytes.Contains(body, []byte("proxy_http_version 1.1")) {
			t.Errorf("the header %v got status %d, body %.200q and error %v; expected 400 with the remedy", header, response.StatusCode, body, err)
		}
	}
}
