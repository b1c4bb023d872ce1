package reference

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/s3api"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

const bucketName = "archive"

// holdfastStore implements workload.Store. Every file is an object whose key is its index.
type holdfastStore struct {
	options                     *Options
	token, accessKey, secretKey string

	mutex sync.Mutex
	// idleClients gives each concurrent download its own client, as separate users have. Its key is Options.usesHTTPS.
	idleClients map[bool][]*client.Client
}

func getObjectName(file workload.File) client.Name {
	return client.Name{Bucket: bucketName, Key: strconv.Itoa(file.Index)}
}

func getObjectPath(file workload.File) string {
	return "/v1/buckets/" + bucketName + "/objects/" + getObjectName(file).Key
}

func (s *holdfastStore) newRequest(ctx context.Context, gatewayIndex int, method, path string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.options.getGatewayURL(gatewayIndex, httpPort).String()+path, nil)
	if err == nil {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	return request, err
}

func (s *holdfastStore) NewHealthRequest(ctx context.Context, gatewayIndex int) (*http.Request, error) {
	return s.newRequest(ctx, gatewayIndex, http.MethodGet, "/healthz")
}

func (s *holdfastStore) NewReadRequest(ctx context.Context, gatewayIndex int, read workload.Request) (request *http.Request, err error) {
	switch read.Addressing {
	case workload.ByLink:
		name, credential := names.Name{Bucket: bucketName, Key: getObjectName(read.File).Key}, &auth.Credential{AccessKey: s.accessKey, SecretKey: s.secretKey}
		var contentHash []byte
		if contentHash, err = hex.DecodeString(read.File.SHA256); err != nil {
			return nil, err
		}
		link := s3api.PresignRead(s.options.getGatewayURL(gatewayIndex, s3Port), name, contentHash, credential, time.Now(), time.Hour)
		request, err = http.NewRequestWithContext(ctx, http.MethodGet, link, nil)
	case workload.ByName:
		request, err = s.newRequest(ctx, gatewayIndex, http.MethodGet, getObjectPath(read.File))
	default:
		request, err = s.newRequest(ctx, gatewayIndex, http.MethodGet, "/v1/files/"+read.File.SHA256)
	}
	if err == nil && read.IsPlayer {
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&player=true", "&")
	}
	return request, err
}

func (s *holdfastStore) NewUploadRequest(ctx context.Context, gatewayIndex int, file workload.File) (*http.Request, error) {
	return s.newRequest(ctx, gatewayIndex, http.MethodPut, getObjectPath(file))
}

func (s *holdfastStore) IsAcknowledgementCorrect(body []byte, file workload.File) bool {
	var acknowledged client.File
	return json.Unmarshal(body, &acknowledged) == nil && acknowledged == client.File{SHA256: file.SHA256, Size: file.Size}
}

func (s *holdfastStore) acquireClient(httpClient *http.Client) (*client.Client, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if idle := s.idleClients[s.options.usesHTTPS]; len(idle) > 0 {
		s.idleClients[s.options.usesHTTPS] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	options := client.Options{Token: s.token, HTTPClient: httpClient}
	for index := range s.options.GatewayCount {
		options.Gateways = append(options.Gateways, s.options.getGatewayURL(index, httpPort).String())
	}
	return client.New(options)
}

func (s *holdfastStore) DownloadWithLibrary(ctx context.Context, httpClient *http.Client, read workload.Request, destination io.Writer) error {
	library, err := s.acquireClient(httpClient)
	if err != nil {
		return err
	}
	if read.Addressing == workload.ByName {
		_, err = library.GetObject(ctx, getObjectName(read.File), destination)
	} else {
		err = library.Download(ctx, client.File{SHA256: read.File.SHA256, Size: read.File.Size}, nil, destination)
	}
	s.mutex.Lock()
	s.idleClients[s.options.usesHTTPS] = append(s.idleClients[s.options.usesHTTPS], library)
	s.mutex.Unlock()
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return &workload.StatusError{Code: refusal.StatusCode, Body: refusal.Message}
	}
	return err
}
