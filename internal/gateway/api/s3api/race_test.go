//go:build race

package s3api

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
