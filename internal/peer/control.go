package peer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

// The control channel carries one JSON request and one response per connection. The socket is outside the data
// directory, whose file system may not support sockets. Both sides prove that they can read the control file.
const (
	controlFileName        = "holdfast-control.json"
	controlVersion         = 1
	controlTimeout         = 10 * time.Second
	maxControlMessageBytes = 64 << 10
	maxControlConnections  = 16
)

// controlFile is written at each start, with mode 0600 or an equivalent access list. A peer that stops blanks it, which keeps its disk space for a
// start on a full disk.
type controlFile struct {
	Version       int    `json:"version"`
	Network       string `json:"network"`
	Address       string `json:"address"`
	RequestToken  string `json:"request_token"`
	ResponseToken string `json:"response_token"`
}

type controlRequest struct {
	Token string `json:"token"`
	// Directory keeps a copy of a data directory from controlling the original's peer.
	Directory string `json:"directory"`
	Change    Change `json:"change"`
}

type controlResponse struct {
	Token  string `json:"token"`
	Error  string `json:"error,omitempty"`
	Status Status `json:"status"`
}

// errNoControl means that no process serves the directory's control channel.
var errNoControl = errors.New("the peer does not answer on its control channel")

func isSameToken(left, right string) bool {
	return subtle.ConstantTimeCompare([]byte(left), []byte(right)) == 1
}

// maintainControl opens the control channel, with retries, and serves it until ctx ends.
func (d *daemon) maintainControl(ctx context.Context) {
	for isFirst := true; ; isFirst = false {
		if err := d.serveControl(ctx); isFirst && ctx.Err() == nil {
			d.logger.Warn("no control channel yet; 'holdfast peer status', 'set' and 'leave' cannot reach this process", "error", err)
		}
		if !syncutil.Sleep(ctx, controlTimeout/2) {
			return
		}
	}
}

// serveControl serves until ctx ends.
func (d *daemon) serveControl(ctx context.Context) error {
	file := controlFile{Version: controlVersion, Network: "tcp", Address: "127.0.0.1:0", RequestToken: rand.Text(), ResponseToken: rand.Text()}
	if runtime.GOOS == "linux" {
		file.Network, file.Address = "unix", "@holdfast-peer-"+rand.Text()
	}
	listener, err := new(net.ListenConfig).Listen(ctx, file.Network, file.Address)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	file.Address = listener.Addr().String()
	data, _ := json.Marshal(file) // Strings and integers always encode.
	path := filepath.Join(d.directory, controlFileName)
	writeFile := func() error {
		// The tokens are written only to a file that other users cannot open.
		if err := overwriteJSON(path, nil); err != nil {
			return err
		}
		if err := restrictAccess(path); err != nil {
			return err
		}
		return overwriteJSON(path, data)
	}
	err = pack.WriteWithReserve(d.directory, writeFile)
	if errors.Is(err, os.ErrPermission) && os.Remove(path) == nil { // Another user ran the peer last.
		err = writeFile()
	}
	if err != nil {
		return err
	}
	var handlers sync.WaitGroup
	defer handlers.Wait()
	semaphore := make(chan struct{}, maxControlConnections)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			syncutil.Sleep(ctx, time.Second)
			continue
		}
		semaphore <- struct{}{}
		handlers.Go(func() {
			defer func() { _ = conn.Close(); <-semaphore }()
			defer context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Now()) })()
			d.handleControl(conn, &file)
		})
	}
	if d.isOwnDirectory(d.directory) {
		return overwriteJSON(path, nil)
	}
	return nil
}

func (d *daemon) isOwnDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, d.directoryInfo)
}

func (d *daemon) handleControl(conn net.Conn, file *controlFile) {
	_ = conn.SetDeadline(time.Now().Add(controlTimeout))
	var request controlRequest
	err := json.NewDecoder(io.LimitReader(conn, maxControlMessageBytes)).Decode(&request)
	if err != nil || !isSameToken(request.Token, file.RequestToken) || !d.isOwnDirectory(request.Directory) {
		return
	}
	syncutil.Notify(d.activityWakeup)
	response := controlResponse{Token: file.ResponseToken}
	if err := d.changeSettings(request.Change); err != nil {
		response.Error = err.Error()
	}
	response.Status = d.getStatus()
	_ = json.NewEncoder(conn).Encode(response)
}

// changeSettings saves a change and then applies it.
func (d *daemon) changeSettings(change Change) error {
	if change == (Change{}) {
		return nil
	}
	d.settingsMutex.Lock()
	defer d.settingsMutex.Unlock()
	previous := d.settings.Load()
	settings := *previous
	if change.Apply(&settings); settings == *previous {
		return nil
	}
	if !d.isOwnDirectory(d.directory) {
		return fmt.Errorf("data directory %s was moved or replaced; restart the peer", d.directory)
	}
	if err := d.adoptSettings(settings); err != nil {
		return err
	}
	if settings.QuotaBytes != previous.QuotaBytes || settings.getSustainedUplink() != previous.getSustainedUplink() ||
		settings.DeclinesUpdates != previous.DeclinesUpdates || settings.Leaving != previous.Leaving {
		syncutil.Notify(d.specWakeup)
	}
	return nil
}

// callControl sends a change, which may be empty, to the peer that runs in directory.
func callControl(ctx context.Context, directory string, change Change) (Status, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return Status{}, err
	}
	var file controlFile
	data, err := os.ReadFile(filepath.Join(directory, controlFileName))
	switch {
	case errors.Is(err, os.ErrPermission):
		return Status{}, fmt.Errorf("only the user that runs the peer can control it: %w", err)
	case err != nil || json.Unmarshal(data, &file) != nil:
		return Status{}, errNoControl
	case file.Version != controlVersion:
		return Status{}, fmt.Errorf("control version is %d; this release uses version %d", file.Version, controlVersion)
	}
	conn, err := (&net.Dialer{Timeout: controlTimeout}).DialContext(ctx, file.Network, file.Address)
	if err != nil {
		return Status{}, cmp.Or(ctx.Err(), errNoControl)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(controlTimeout))
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var response controlResponse
	if json.NewEncoder(conn).Encode(controlRequest{file.RequestToken, directory, change}) != nil ||
		json.NewDecoder(io.LimitReader(conn, maxControlMessageBytes)).Decode(&response) != nil || !isSameToken(response.Token, file.ResponseToken) {
		return Status{}, cmp.Or(ctx.Err(), errNoControl)
	}
	if response.Error != "" {
		return Status{}, errors.New(response.Error)
	}
	expected := response.Status.Settings
	change.QuotaBytes = nil // The status has the quota that the disk allows.
	if change.Apply(&expected); expected != response.Status.Settings {
		return Status{}, errors.New("the running peer did not apply every setting; if it is an earlier release, restart it and repeat the command")
	}
	return response.Status, nil
}
