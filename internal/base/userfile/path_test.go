package userfile

import "testing"

func TestWhatIsAURL(t *testing.T) {
	for text, want := range map[string]bool{"s3://b/x": true, " S3://b": true, "./s3://b": false, "a:b": false, "": false} {
		if IsURL(text) != want {
			t.Errorf("whether %q is a URL is not %v", text, want)
		}
	}
}
