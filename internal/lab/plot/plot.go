// Package plot draws the line charts of the lab's reports.
package plot

import (
	"bytes"
	"fmt"
	"image/color"
	"os"

	gonumplot "gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

const (
	panelWidth  = 4.6 * vg.Inch
	panelHeight = 3.4 * vg.Inch
	padding     = 4 * vg.Millimeter
	// legendHeadroom is the share of the Y range that is added above the data for the legend.
	legendHeadroom = 0.25
)

// colors are distinguishable with the common deficiencies of color vision.
var colors = []color.Color{
	color.RGBA{0, 114, 178, 255}, color.RGBA{213, 94, 0, 255}, color.RGBA{0, 158, 115, 255},
	color.RGBA{204, 121, 167, 255}, color.RGBA{230, 159, 0, 255}, color.Black,
}

// Series is one line. X and Y have equal lengths.
type Series struct {
	Name string
	X, Y []float64
}

// Panel is one chart. Its Y axis includes 0.
type Panel struct {
	Title, XLabel, YLabel string
	Series                []Series
	// HasMarkers marks each point.
	HasMarkers bool
}

// SavePNG draws the panels side by side into the file at path.
func SavePNG(path string, panels []Panel) error {
	if len(panels) == 0 {
		return fmt.Errorf("plot %q has no panel", path)
	}
	image := vgimg.NewWith(vgimg.UseWH(panelWidth*vg.Length(len(panels)), panelHeight), vgimg.UseDPI(110))
	tiles := draw.Tiles{Rows: 1, Cols: len(panels), PadX: padding, PadLeft: padding, PadRight: padding, PadTop: padding, PadBottom: padding}
	for index, panel := range panels {
		chart, err := panel.buildChart()
		if err != nil {
			return fmt.Errorf("plot %q: %w", path, err)
		}
		chart.Draw(tiles.At(draw.New(image), index, 0))
	}
	var encoded bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&encoded); err != nil {
		return fmt.Errorf("plot %q: %w", path, err)
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644)
}

func (p *Panel) buildChart() (*gonumplot.Plot, error) {
	chart := gonumplot.New()
	chart.Title.Text, chart.X.Label.Text, chart.Y.Label.Text, chart.Legend.Top = p.Title, p.XLabel, p.YLabel, true
	for index, series := range p.Series {
		points := make(plotter.XYs, len(series.X))
		for position := range points {
			points[position] = plotter.XY{X: series.X[position], Y: series.Y[position]}
		}
		line, markers, err := plotter.NewLinePoints(points)
		if err != nil {
			return nil, fmt.Errorf("series %q: %w", series.Name, err)
		}
		line.Color, line.Width, line.Dashes = colors[index%len(colors)], vg.Points(1.5), plotutil.Dashes(index)
		chart.Add(line)
		if chart.Legend.Add(series.Name, line); p.HasMarkers {
			markers.Color, markers.Shape = line.Color, draw.CircleGlyph{}
			chart.Add(markers)
		}
	}
	chart.Y.Min, chart.Y.Max = min(chart.Y.Min, 0), chart.Y.Max*(1+legendHeadroom)
	return chart, nil
}
