package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// backupSession writes content, and then returns err.
type backupSession struct {
	OperatorSession
	content []byte
	err     error
}

func (s backupSession) WriteBackup(_ context.Context, output io.Writer) (client.BackupSummary, error) {
	_, err := output.Write(s.content)
	return client.BackupSummary{}, errors.Join(err, s.err)
}

func (backupSession) Close() {}

func TestBackupForHTTP10HasLengthOrErrorStatus(t *testing.T) {
	content, keyring := bytes.Repeat([]byte("record"), backupBufferBytes), auth.NewKeyring(testAuthority)
	entry := &wire.Credential{AccessKey: "BACKUP", Limits: &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_BACKUP}}
	keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{entry}})
	for expectedStatus, failure := range map[int]error{http.StatusOK: nil, http.StatusServiceUnavailable: errors.New("no leader")} {
		spoolDirectory := t.TempDir()
		server := startServer(t, Config{Backend: &memoryBackend{}, Keyring: keyring, SpoolDirectory: spoolDirectory, OpenSession: func(*slog.Logger) OperatorSession {
			return backupSession{content: content, err: failure}
		}})
		connection, err := testutil.DialListener(t.Context(), server.listener)
		testutil.RequireNoError(t, err)
		fmt.Fprintf(connection, "POST /v1/backups HTTP/1.0\r\nContent-Length: 0\r\nAuthorization: Bearer %s\r\n\r\n", auth.DeriveCredential(testAuthority, entry).GetToken())
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close(), connection.Close()); err != nil || response.StatusCode != expectedStatus || response.ContentLength < 0 || failure == nil && !bytes.Equal(body, content) {
			t.Errorf("the status is %d, with Content-Length %d, %d bytes and error %v; expected %d with a length", response.StatusCode, response.ContentLength, len(body), err, expectedStatus)
		}
		if entries, err := os.ReadDir(spoolDirectory); err != nil || len(entries) > 0 {
			t.Errorf("the spool directory has %v, with error %v; expected no file", entries, err)
		}
	}
}
