package clients

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A setup gives the inside of nginx's http block, for an address to listen on and the nodes behind it.
type setup struct {
	name, scheme string
	settings     func(c labtest.Client, listen string, nodes lab.Group) string
}

var (
	// byDefault has the one setting without which nginx 1.22 cannot reach a secure node.
	// It speaks HTTP/1.0, buffers answers, and sends the node's address as the Host.
	byDefault = setup{"by default", "http", func(_ labtest.Client, listen string, nodes lab.Group) string {
		return fmt.Sprintf(`server { listen %s; location / { proxy_pass %s; proxy_ssl_protocols TLSv1.3; } }`, listen, nodes[0].URL)
	}}
	// compressing also makes every ETag weak, and the slash after the node's URL has it decode paths.
	compressing = setup{"compressing", "http", func(_ labtest.Client, listen string, nodes lab.Group) string {
		return fmt.Sprintf(`gzip on; gzip_types *; gzip_min_length 0; gzip_proxied any;
			server { listen %s; location / { proxy_pass %s/; proxy_ssl_protocols TLSv1.3; } }`, listen, nodes[0].URL)
	}}
	// asShipped is deploy/nginx.conf. It borrows a node's certificate, which clients trust.
	asShipped = setup{"as shipped", "https", func(c labtest.Client, listen string, nodes lab.Group) string {
		shipped, err := os.ReadFile(root + "/deploy/nginx.conf")
		if err != nil {
			c.Fatal(err)
		}
		keys := filepath.Join(filepath.Dir(nodes[0].Data), "keys", nodes[0].Name)
		return strings.NewReplacer("listen 443", "listen "+listen, "v1.example.com:7401", nodes[0].Listen, "v2.example.com:7401", nodes[1].Listen,
			"/etc/ssl/varnholm.pem", keys+"/node.pem", "/etc/ssl/varnholm.key", keys+"/node.key", "/etc/quillmesh", keys).Replace(string(shipped))
	}}
)

// nginxAround keeps it to one process, and all its files in its own folder.
const nginxAround = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
	access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// startNginx returns it in the form of a node, which a labtest.Client can ask.
func startNginx(c labtest.Client, s setup, nodes lab.Group) *lab.Node {
	must := func(err error) {
		if err != nil {
			c.Fatal(err)
		}
	}
	listen, err := c.FreeAddress()
	must(err)
	dir := c.TempDir()
	must(os.WriteFile(dir+"/nginx.conf", fmt.Appendf(nil, nginxAround, s.settings(c, listen, nodes)), 0o600))
	front := &lab.Node{URL: s.scheme + "://" + listen, Log: dir + "/log"}
	log, err := os.Create(front.Log)
	must(err)
	defer log.Close()
	nginx := exec.Command(labtest.Tool(c.T, "nginx"), "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	nginx.Stderr = log
	must(c.RunBeside(nginx))
	c.Cleanup(func() {
		if c.Failed() {
			c.Logf("the log of nginx, %s, ends:\n%s", s.name, front.LogTail(20))
		}
	})
	c.Eventually("nginx to listen", func() bool {
		conn, err := net.Dial("tcp", listen)
		return err == nil && conn.Close() == nil
	})
	return front
}
