package s3api

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// formTransportHeaders are the only headers of a PostObject that count. Its policy does not cover headers, and browsers add
// their own Cache-Control.
var formTransportHeaders = []string{"Idempotency-Key", "X-Forwarded-Proto"}

// admitForm authenticates a PostObject. It then gives e the key, headers and body of the equivalent PutObject.
func (h *Handler) admitForm(e *exchange, now time.Time) error {
	if err := checkFormHeaders(e.request.Header); err != nil {
		return err
	}
	form, err := readForm(e.request.Header.Get("Content-Type"), e.getBodyReader())
	if err != nil {
		return err
	}
	fields := form.fields
	if bucket, isSet := fields["bucket"]; isSet && bucket != e.name.Bucket {
		return newError(codeInvalidArgument, "the field \"bucket\" is %.100q, but the address has the bucket %.100q", bucket, e.name.Bucket)
	}
	if fields["bucket"], e.name.Key = e.name.Bucket, fields["key"]; e.name.Key == "" {
		return newError(codeInvalidArgument, `the form has no field "key" before its file, or that is empty`)
	}
	if e.signature, err = h.verifier.verifyForm(fields); err != nil {
		return err
	}
	policy, err := parsePostPolicy(fields["policy"])
	if err != nil {
		return err
	}
	header, headerErr := convertFormFields(fields)
	if err := cmp.Or(policy.checkFields(fields, now), headerErr); err != nil {
		return err
	}
	form.minBytes, form.maxBytes = policy.minBytes, min(policy.maxBytes, h.MaxFileBytes)
	if e.request.ContentLength-3*maxFormBytes > form.maxBytes {
		return form.newTooLargeError()
	}
	for _, name := range formTransportHeaders {
		header[name] = e.request.Header[name]
	}
	e.request, e.form = e.request.WithContext(e.request.Context()), form
	e.request.Header, e.request.ContentLength = header, -1
	return nil
}

// checkFormHeaders refuses the headers that would change a PutObject, because a PostObject would ignore them.
func checkFormHeaders(header http.Header) error {
	for name := range header {
		// CloudFront adds X-Amz-Cf-Id to each request that it forwards.
		if hasAmazonPrefix(name) && name != "X-Amz-Cf-Id" || strings.HasPrefix(name, "If-") || name == "Content-Encoding" || httpheader.IsDigestHeader(name) {
			return newError(codeNotImplemented, "PostObject does not support the header %.100s; send it as a field of the form", name)
		}
	}
	return nil
}

// verifyForm checks the signature of a form's policy. That is base64, so it equals no other text that a key signs.
func (v *verifier) verifyForm(fields map[string]string) (*signature, error) {
	if fields["awsaccesskeyid"] != "" {
		return nil, newVersion2Error("form")
	}
	if fields["policy"] == "" {
		return nil, newError(codeAccessDenied, `the form has no field "policy" before its file; anonymous uploads are not allowed`)
	}
	s := &signature{
		credentialText: fields["x-amz-credential"], timestamp: fields["x-amz-date"], value: fields["x-amz-signature"], payloadHash: unsignedPayload, isPresigned: true,
	}
	if err := s.parseScope(fields["x-amz-algorithm"], codeInvalidArgument); err != nil {
		return nil, err
	}
	accessKey, _, _ := strings.Cut(s.credentialText, "/")
	var err error
	if s.credential, err = v.findCredential(accessKey); err != nil {
		return nil, err
	}
	if !deriveSigningKey(s.credential.SecretKey, s.scope).matchesText(s.value, fields["policy"]) {
		return nil, newMismatchError(accessKey)
	}
	return s, nil
}

// convertFormFields returns the headers that a PutObject would have.
func convertFormFields(fields map[string]string) (http.Header, error) {
	header := http.Header{}
	for field, value := range fields {
		name := http.CanonicalHeaderKey(field)
		switch {
		case field == "acl":
			name = aclHeader
		case field == "tagging" && value != "":
			tags, err := parseTaggingXML([]byte(value), maxObjectTags)
			if err != nil {
				return nil, err
			}
			query := url.Values{}
			for _, tag := range tags {
				query.Set(tag.Key, tag.Value)
			}
			name, value = taggingHeader, query.Encode()
		case !hasAmazonPrefix(name) && !isContentHeader(name) && !httpheader.IsDigestHeader(name) && !strings.HasPrefix(name, "If-"):
			continue
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, newError(codeInvalidArgument, "the field %.100q is %.100q; expected the name and value of an HTTP header", field, value)
		}
		header.Add(name, value)
	}
	return header, nil
}

// getObjectURL returns the address of e.name as the client sees it.
func (e *exchange) getObjectURL() string {
	scheme, path := "http", e.request.URL.Path
	if e.request.TLS != nil || e.request.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https"
	}
	if e.form != nil {
		path = strings.TrimSuffix(path, "/") + "/" + e.name.Key
	}
	return scheme + "://" + e.request.Host + escapeURI(path, true)
}

// parseRedirect returns nil unless the form asks for a redirect to a web page. S3 too ignores any other value.
func parseRedirect(fields map[string]string) *url.URL {
	target, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"]))
	if err != nil || target.Host == "" || target.Scheme != "http" && target.Scheme != "https" {
		return nil
	}
	return target
}

func (h *Handler) postObject(e *exchange) error {
	object, err := h.storeBody(e)
	if err != nil {
		return err
	}
	e.setStoredHeaders(object)
	location, entityTag := e.getObjectURL(), quoteEntityTag(object.EntityTag)
	if target := parseRedirect(e.form.fields); target != nil {
		added := url.Values{"bucket": {e.name.Bucket}, "key": {e.name.Key}, "etag": {entityTag}}.Encode()
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+added, "&")
		e.writer.Header().Set("Location", target.String())
		return e.writeEmpty(http.StatusSeeOther)
	}
	e.writer.Header().Set("Location", location)
	switch e.form.fields["success_action_status"] {
	case "200":
		return e.writeEmpty(http.StatusOK)
	case "201":
		e.startXML(http.StatusCreated)
		return e.writeXML("PostResponse", struct {
			Location string
			uploadName
			ETag string
		}{location, e.makeUploadName(""), entityTag})
	}
	return e.writeEmpty(http.StatusNoContent)
}
