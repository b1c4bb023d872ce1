package plot

import (
	"image/png"
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestSavePNGPlacesPanelsSideBySide(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plot.png")
	panel := Panel{Title: "title", HasMarkers: true, Series: []Series{{Name: "line", X: []float64{0, 1}, Y: []float64{2, 3}}}}
	if err := SavePNG(path, []Panel{panel, panel}); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if config, err := png.DecodeConfig(file); err != nil || config.Width < 2*config.Height {
		t.Errorf("image is %d by %d pixels, with error %v; expected two panels in a row", config.Width, config.Height, err)
	}
	panel.Series[0].Y[0] = math.NaN()
	if SavePNG(path, []Panel{panel}) == nil || SavePNG(path, nil) == nil {
		t.Error("a value that is not a number, or no panel, was accepted")
	}
}
