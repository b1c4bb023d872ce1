//go:build race

package httperror

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
