package bigcatalog

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
)

// uploadedBytes is small, so that the catalog is what limits the uploads.
const uploadedBytes = 200

// uploader sends uploads without the client package, whose delays between retries would hide the length of a failover.
type uploader struct {
	MeasureOptions
	token  string
	client *http.Client
}

func newUploader(options MeasureOptions, token string) *uploader {
	return &uploader{options, token, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: options.UploadClientCount}}}
}

// uploadObject stores new content under a key beside a uniformly chosen one of the generated keys, which no cache predicts.
func (u *uploader) uploadObject(ctx context.Context) error {
	content := make([]byte, uploadedBytes)
	_, _ = cryptorand.Read(content) // It never returns an error.
	url := fmt.Sprintf("%s/v1/buckets/%s/objects/%s.%x", u.GatewayURLs[rand.N(len(u.GatewayURLs))], numbered.Bucket, numbered.FormatKey(uint32(rand.N(u.RecordCount))), content[:6])
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+u.token)
	response, err := u.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch hash := sha256.Sum256(content); {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("status %d: %s", response.StatusCode, body)
	case !bytes.Contains(body, []byte(hex.EncodeToString(hash[:]))):
		return fmt.Errorf("%w: the upload of %x returned %s", errWrongAnswer, hash, body)
	}
	return nil
}
