//go:build race

package httpapi

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
