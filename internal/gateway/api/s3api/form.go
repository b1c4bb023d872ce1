package s3api

import (
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

// maxFormBytes bounds what precedes the file of a form, and what follows it.
const maxFormBytes = 64 << 10

// uploadForm is the body of a PostObject. It reads as the content of its file.
type uploadForm struct {
	// fields has those that precede the file, by their names in lower case.
	fields map[string]string
	// minBytes and maxBytes are the limits of the file's size.
	minBytes, maxBytes int64

	body      *io.LimitedReader
	parts     *multipart.Reader
	file      *multipart.Part
	byteCount int64
	// readErr is the final result of Read.
	readErr error
}

// readForm reads a body up to the content of its file.
func readForm(contentType string, body io.Reader) (*uploadForm, error) {
	mediaType, parameters, _ := mime.ParseMediaType(contentType)
	if mediaType != "multipart/form-data" || parameters["boundary"] == "" {
		return nil, newError(codeMalformedForm, "Content-Type is %.200q; a POST to a bucket expects multipart/form-data with a boundary", contentType)
	}
	form := &uploadForm{fields: map[string]string{}, maxBytes: math.MaxInt64, body: &io.LimitedReader{R: body, N: maxFormBytes}}
	form.parts = multipart.NewReader(form.body, parameters["boundary"])
	if err := form.readFields(); err != nil {
		return nil, err
	}
	if form.file == nil {
		return nil, newError(codeInvalidArgument, `the form has no field "file"`)
	}
	// Old browsers send a Windows path.
	fileName := form.file.FileName()
	fileName = fileName[strings.LastIndexByte(fileName, '\\')+1:]
	byteCount := 0
	for name, value := range form.fields {
		if byteCount += len(value) + strings.Count(value, "${filename}")*len(fileName); byteCount > maxFormBytes {
			return nil, newError(codeFormTooLong, "with the file's name in them, the form's fields exceed %d bytes", maxFormBytes)
		}
		form.fields[name] = strings.ReplaceAll(value, "${filename}", fileName)
	}
	form.body.N = math.MaxInt64
	return form, nil
}

// readFields stores the fields up to the next file. It sets f.file to that, or to nil at the end of the form.
func (f *uploadForm) readFields() error {
	for f.file = nil; ; {
		part, err := f.parts.NextPart()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF means that the body lacks its last boundary.
			return nil
		} else if err != nil {
			return f.classifyError(err)
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			f.file = part
			return nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return f.classifyError(err)
		}
		if earlier, isRepeated := f.fields[name]; isRepeated {
			value = fmt.Appendf(nil, "%s,%s", earlier, value)
		}
		f.fields[name] = string(value)
	}
}

func (f *uploadForm) classifyError(err error) error {
	if f.body.N <= 0 {
		return newError(codeFormTooLong, "the form's fields exceed %d bytes; only the field \"file\" may have more", maxFormBytes)
	}
	// A caller could take a wrapped io.EOF for the end of the file.
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("%w: the form is not valid multipart/form-data: %w", gateway.ErrIncompleteBody, err)
}

// Read returns io.EOF only once the file's size is within its limits, and the form has ended without another file.
func (f *uploadForm) Read(buffer []byte) (count int, err error) {
	if f.readErr != nil {
		return 0, f.readErr
	}
	count, f.readErr = f.file.Read(buffer)
	if f.byteCount += int64(count); f.byteCount > f.maxBytes {
		f.readErr = f.newTooLargeError()
	} else if errors.Is(f.readErr, io.EOF) {
		f.readErr = f.finishForm()
	}
	return count, f.readErr
}

func (f *uploadForm) newTooLargeError() error {
	return newError(codeEntityTooLarge, "the file exceeds the limit of %d bytes", f.maxBytes)
}

// finishForm ignores the fields after the file, as S3 does. It returns io.EOF on success.
func (f *uploadForm) finishForm() error {
	if f.byteCount < f.minBytes {
		return newError(codeEntityTooSmall, "the file has %d bytes; the policy requires %d", f.byteCount, f.minBytes)
	}
	f.body.N = maxFormBytes
	rest := uploadForm{fields: map[string]string{}, body: f.body, parts: f.parts}
	if err := rest.readFields(); err != nil {
		return err
	}
	if rest.file != nil {
		return newError(codeInvalidArgument, "the form has several files; expected one")
	}
	return io.EOF
}
