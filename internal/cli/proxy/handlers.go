package proxy

import (
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/lantern-trust/lantern/mtctls"
)

// maxResponse is far more than any answer to a challenge.
const maxResponse = 1 << 10

var challengePath = regexp.MustCompile(`^/\.well-known/acme-challenge/[\w-]+$`)

// challenges answers http-01 from the files in some web roots. It leaves a token that is not there to next.
func challenges(roots []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if challengePath.MatchString(r.URL.Path) {
			for _, root := range roots {
				if response, err := readResponse(root, r.URL.Path[1:]); err == nil {
					w.Header().Set("Content-Type", "application/octet-stream")
					_, _ = w.Write(response) // The operator tries again.
					return
				}
			}
		}
		next.ServeHTTP(w, r)
	})
}

// readResponse follows no link to a file, since the sites' keys are in the same root.
func readResponse(dir, name string) ([]byte, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if info, err := root.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return nil, os.ErrNotExist
	}
	file, err := root.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxResponse))
}

// plainHost matches a DNS name and a port. Web servers differ on which host anything else means.
var plainHost = regexp.MustCompile(`^([\w-]+(?:\.[\w-]+)*)\.?(:\d{1,5})?$`)

// unescaped matches what makes net/url encode a path afresh, and so turn its %2F into a slash.
var unescaped = regexp.MustCompile(`[^\w.~!$&'()*+,;=:@\[\]%/-]+`)

// onlyFor refuses a host that is no site's, such as one that the web server keeps for its own machine.
// It gives next the host as it was checked, and a target that can name no other.
func onlyFor(sites *mtctls.Selector, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch host := plainHost.FindStringSubmatch(r.Host); {
		case host == nil || !sites.Has(host[1]):
			http.Error(w, "This server has no site of that name.", http.StatusMisdirectedRequest)
		case r.URL.Opaque != "" || r.Method == http.MethodConnect:
			http.Error(w, "The target of the call must be a path.", http.StatusBadRequest)
		default:
			checked, target := *r, *r.URL
			target.RawPath = unescaped.ReplaceAllStringFunc(target.RawPath, url.PathEscape)
			checked.Host, checked.URL = strings.ToLower(host[1])+host[2], &target
			next.ServeHTTP(w, &checked)
		}
	})
}

func hostOf(r *http.Request) string { return (&url.URL{Host: r.Host}).Hostname() }

// toHTTPS redirects all but challenges, which the web server may answer for its ordinary certificate.
func toHTTPS(secure net.Addr, web http.Handler) http.Handler {
	_, port, _ := net.SplitHostPort(secure.String()) // It is a TCP address.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if challengePath.MatchString(r.URL.Path) {
			web.ServeHTTP(w, r)
			return
		}
		to := url.URL{
			Scheme: "https", Host: strings.TrimSuffix(net.JoinHostPort(hostOf(r), port), ":443"),
			Path: r.URL.Path, RawPath: r.URL.RawPath, RawQuery: r.URL.RawQuery,
		}
		http.Redirect(w, r, to.String(), http.StatusPermanentRedirect)
	})
}
