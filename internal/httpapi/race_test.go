//go:build race

package httpapi

import _ "github.com/selwyn-commons/holdfast/internal/testutil/singlethread"
