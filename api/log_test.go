package api

import "testing"

func TestTilePaths(t *testing.T) {
	for path, want := range map[string]Tile{
		"/1/tile/0/000":                 {0, 0, 256},
		"/1/tile/2/x001/x234/067.p/8":   {2, 1234067, 8},
		"/1/tile/entries/x001/000.p/17": {EntryLevel, 1000, 17},
	} {
		if got, ok := ParseTile(path); !ok || got != want {
			t.Errorf("%s is %+v, %t, want %+v", path, got, ok, want)
		}
	}
	for _, path := range []string{"0/0", "00/000", "64/000", "-1/000", "data/000", "0/x000/001", "0/000.p/0", "0/000.p/256", "0/000.p/01", "0/000/"} {
		if got, ok := ParseTile(PathTiles + "/" + path); ok {
			t.Errorf("%s parses as %+v", path, got)
		}
	}
}

func FuzzParseTile(f *testing.F) {
	f.Add("/1/tile/entries/x001/000.p/17")
	f.Fuzz(func(t *testing.T, path string) {
		if tile, ok := ParseTile(path); ok && (tile.Level < EntryLevel || tile.Width < 1 || tile.Width > 256) {
			t.Errorf("%q parses as %+v", path, tile)
		}
	})
}
