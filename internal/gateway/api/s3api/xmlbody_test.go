package s3api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

func TestXMLLimitsRefuseOnlyOversizedDocuments(t *testing.T) {
	part := "<Part><PartNumber>1</PartNumber><ETag>&quot;a&quot;</ETag>" + strings.Repeat("<ChecksumCRC32/>", len(checksumAlgorithms)) + "</Part>"
	for name, test := range map[string]struct {
		content string
		isValid bool
	}{
		"10,000 parts":    {strings.Repeat(part, 10000), true},
		"an escaped key":  {"<Object><Key>" + strings.Repeat("&#x0001f600;", 1024) + "</Key></Object>", true},
		"deep nesting":    {strings.Repeat("<a>", 100) + strings.Repeat("</a>", 100), false},
		"many elements":   {strings.Repeat("<Part/>", 500_000), false},
		"many attributes": {"<Part " + strings.Repeat(`a="" `, 100_000) + "/>", false},
	} {
		var request struct{ Part []completedPart }
		if err := decodeXML([]byte("<Request>"+test.content+"</Request>"), &request); (err == nil) != test.isValid {
			t.Errorf("%s: the error is %v; expected validity %t", name, err, test.isValid)
		}
	}
}

func TestXMLBodiesShareOneMemoryBudget(t *testing.T) {
	handler := NewHandler(Config{})
	readBody := func(size, credentialIndex int) error {
		writer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", size)))
		e := &exchange{
			request: request, body: httpbody.NewReader(writer, request, httpbody.DefaultStallTimeout),
			signature: &signature{payloadHash: unsignedPayload, credential: &auth.Credential{AccessKey: strconv.Itoa(credentialIndex)}},
			xmlMemory: httpbody.Charge{Budget: &handler.xmlMemory},
		}
		_, err := e.readSmallBody(false)
		return err
	}
	for index := range xmlMemoryBytes / maxXMLRequestMemoryBytes {
		testutil.RequireNoError(t, readBody(maxXMLBytes, index))
	}
	testutil.RequireNoError(t, readBody(0, -1))
	if err := readBody(1, -1); !errors.Is(err, gateway.ErrOverloaded) {
		t.Fatalf("a body beyond the budget has the error %v; expected %v", err, gateway.ErrOverloaded)
	}
}

func FuzzDecodeXML(f *testing.F) {
	f.Add([]byte(`<?xml version="1.0"?><a xmlns="b"><Part><PartNumber>1</PartNumber><ETag>"c"</ETag><ChecksumCRC32>d</ChecksumCRC32></Part></a>`))
	f.Add([]byte("\xef\xbb\xbf<a>\r\n<!-- b --><Part><![CDATA[<]]></Part></a>"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request struct{ Part []completedPart }
		err := decodeXML(data, &request)
		if response, ok := errors.AsType[*apiError](err); err != nil && (!ok || response.Code != codeMalformedXML.name) {
			t.Fatalf("the error is %v; expected MalformedXML", err)
		}
	})
}
