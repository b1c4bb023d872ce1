package s3api

import (
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"io"
	"mime/multipart"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func parsePolicyText(text string) (*postPolicy, error) {
	return parsePostPolicy(base64.StdEncoding.EncodeToString([]byte(text)))
}

func TestPostPolicyConditions(t *testing.T) {
	for conditions, expected := range map[string]string{
		`{"Key": "$a\\$"}, ["starts-with", "$Content-Type", ""]`:                                       "",
		`["EQ", "$key", "\$a\\\$"], ["starts-with", "$content-type", ""], ["starts-with", "$acl", ""]`: "",
		`{"key": "$a\\$", "content-type": "image/png, text/html"}, ["content-length-range", "1", 2]`:   "",
		`{"key": "$a\\$"}, ["starts-with", "$content-type", "image/"]`:                                 "AccessDenied",
		`{"key": "$A\\$"}, ["starts-with", "$content-type", ""]`:                                       "AccessDenied",
		`{"key": "$a\\$"}, ["starts-with", "$content-type", ""], {"acl": "private"}`:                   "AccessDenied",
		`{"key": "$a\\$"}`:                  "AccessDenied",
		``:                                  "InvalidPolicyDocument",
		`{}`:                                "InvalidPolicyDocument",
		`null`:                              "InvalidPolicyDocument",
		`["eq", "key", "a"]`:                "InvalidPolicyDocument",
		`["ends-with", "$key", "a"]`:        "InvalidPolicyDocument",
		`["content-length-range", 1]`:       "InvalidPolicyDocument",
		`["content-length-range", -1, 5]`:   "InvalidPolicyDocument",
		`["content-length-range", 0, null]`: "InvalidPolicyDocument",
		`["starts-with", "$key", null]`:     "InvalidPolicyDocument",
	} {
		policy, err := parsePolicyText(`{"expiration": "2030-01-01T00:00:00.000Z", "conditions": [` + conditions + `]}`)
		if err == nil {
			fields := map[string]string{"key": `$a\$`, "content-type": "image/png, text/html", "policy": "p", "x-amz-signature": "s", "x-ignore-a": "b"}
			err = policy.checkFields(fields, time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC))
		}
		if err == nil && expected != "" || err != nil && (expected == "" || !strings.HasPrefix(err.Error(), expected)) {
			t.Errorf("the conditions %s return %v; expected %q", conditions, err, expected)
		}
	}
}

func FuzzPostPolicy(f *testing.F) {
	f.Add(`{"expiration":"2030-01-01T00:00:00Z","conditions":[{"bucket":"b"},["starts-with","$key","\$\v"],["content-length-range",1,"20"]]}`, "$\vkey")
	f.Fuzz(func(t *testing.T, text, key string) {
		policy, err := parsePolicyText(text)
		if err != nil || policy.checkFields(map[string]string{"bucket": "b", "key": key}, time.Unix(0, 0)) != nil {
			return
		}
		admitsKey := func(condition fieldCondition) bool {
			return condition.field == "key" && strings.HasPrefix(key, condition.value)
		}
		if policy.minBytes < 0 || policy.maxBytes < 0 || !slices.ContainsFunc(policy.conditions, admitsKey) {
			t.Errorf("the policy %+v admits the key %q", policy, key)
		}
	})
}

func readWholeForm(body []byte) (*uploadForm, []byte, error) {
	form, err := readForm("multipart/form-data; boundary=boundary", bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	content, err := io.ReadAll(form)
	return form, content, err
}

// FuzzForm requires that a form gives its whole file or an error, wherever it is cut.
func FuzzForm(f *testing.F) {
	f.Add("a/${filename}", []byte("content\r\n--bound"), uint16(200))
	f.Add("", []byte("--boundary\r\nContent-Disposition: form-data; name=file\r\n\r\na\r\n--boundary--"), uint16(0))
	f.Fuzz(func(t *testing.T, key string, content []byte, length uint16) {
		if _, parsed, _ := readWholeForm(content); len(parsed) > len(content) {
			t.Errorf("a body of %d bytes has a file of %d", len(content), len(parsed))
		}
		if strings.Contains(key+string(content), "--boundary") || len(key) > 1000 {
			return
		}
		var body bytes.Buffer
		writer := multipart.NewWriter(&body)
		testutil.RequireNoError(t, writer.SetBoundary("boundary"))
		testutil.RequireNoError(t, writer.WriteField("Key", key))
		file, err := writer.CreateFormFile("file", "album/photo")
		testutil.RequireNoError(t, err)
		_, _ = file.Write(content) // A bytes.Buffer never fails.
		testutil.RequireNoError(t, writer.Close())
		for _, length := range []int{body.Len(), int(length) % body.Len()} {
			form, parsed, err := readWholeForm(body.Bytes()[:length])
			if err != nil && length == body.Len() || err == nil && (!bytes.Equal(parsed, content) || form.fields["key"] != strings.ReplaceAll(key, "${filename}", "photo")) {
				t.Errorf("%d of %d bytes give the file %q and the error %v", length, body.Len(), parsed, err)
			}
		}
	})
}

// FuzzTags requires that accepted tags survive the XML of a response.
func FuzzTags(f *testing.F) {
	f.Add("b=%3C%C3%A9+&a")
	f.Add("a=%00")
	f.Add("<Tagging><TagSet><Tag><Key>a</Key><Value> b</Value></Tag></TagSet></Tagging>")
	f.Fuzz(func(t *testing.T, text string) {
		tags, err := parseTaggingXML([]byte(text), maxObjectTags)
		if err != nil {
			tags, _ = parseTaggingHeader(text)
		}
		var document bytes.Buffer
		testutil.RequireNoError(t, xml.NewEncoder(&document).EncodeElement(newTagging(tags), xml.StartElement{Name: xml.Name{Local: "Tagging"}}))
		if parsed, err := parseTaggingXML(document.Bytes(), maxObjectTags); err != nil || !proto.Equal(&wire.ObjectRecord{Tags: parsed}, &wire.ObjectRecord{Tags: tags}) {
			t.Errorf("the tags %v are read back as %v, with the error %v", tags, parsed, err)
		}
	})
}

func FuzzSettingsXML(f *testing.F) {
	f.Add("<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod><ExposeHeader>ETag</ExposeHeader></CORSRule></CORSConfiguration>")
	f.Add("<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>holdfast</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList></AccessControlPolicy>")
	f.Fuzz(func(t *testing.T, text string) {
		rules, _ := parseCORSConfiguration([]byte(text))
		for _, rule := range rules {
			if _, err := proto.Marshal(rule); err != nil || strings.ContainsAny(strings.Join(slices.Concat(rule.AllowedMethods, rule.ExposedHeaders), ""), "\r\n, ") {
				t.Errorf("the rule %v is accepted, and encodes with the error %v", rule, err)
			}
		}
		if acl, err := parseAccessControlPolicy([]byte(text)); err == nil && acl != aclPrivate && acl != aclPublicRead {
			t.Errorf("the policy equals the ACL %q", acl)
		}
	})
}

func FuzzCopySource(f *testing.F) {
	f.Add("summer 1998+1.jpg?versionId=", "null")
	f.Fuzz(func(t *testing.T, key, version string) {
		_, _, _ = parseCopySource(key)
		source, versionText, err := parseCopySource("bucket/" + url.QueryEscape(key) + "?versionId=" + version)
		if key != "" && (err != nil || source.Bucket != "bucket" || source.Key != key || *versionText != version) {
			t.Errorf("the source is %q with the error %v; expected the key %q and the version %q", source, err, key, version)
		}
	})
}
