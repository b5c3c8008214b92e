"""docs/store.md#etcd: an X.509 version 1 client certificate is refused, and the message blames its valid key.

Promise: certificate_file and key_file serve etcd's --client-cert-auth. No certificate version is required.
Trigger: the certificate has no extensions, which is the default of `openssl x509 -req` before OpenSSL 3.2.
etcd 3.4 and etcdctl accept it. CONTROL=1 adds an extension, which makes it version 3.
Expected: the configuration is accepted, or the message names the certificate file and version 3.
Got: "client.key: not a usable key for certificate_file: invalid peer certificate: ... UnsupportedCertVersion".
Cause: read_private_key (crates/proofcast-store/src/etcd/endpoint.rs) calls keys_match, which parses the certificate
with webpki, and attributes any error to the key's path.
"""

from harness import *

with Broadcast(splitter_count=1, etcd_count=1) as broadcast:

    def run_openssl(arguments):
        return subprocess.run(
            ["openssl", *arguments.split()], cwd=broadcast.directory, check=True, capture_output=True, text=True
        ).stdout

    key_options = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    (broadcast.directory / "extensions").write_text("extendedKeyUsage=clientAuth\n")
    run_openssl(f"req -x509 {key_options} -keyout ca.key -out ca.pem -subj /CN=ca")
    run_openssl(f"req {key_options} -keyout client.key -out client.csr -subj /O=proofcast")
    run_openssl(
        "x509 -req -in client.csr -CA ca.pem -CAkey ca.key -out client.pem" + " -extfile extensions" * IS_CONTROL
    )
    require_condition(
        lambda: IS_CONTROL or "Version: 1" in run_openssl("x509 -in client.pem -text"), 0.1, "a version 1 certificate"
    )
    broadcast.edit_config(
        r"^url = .*$", r'\g<0>\nca_file = "ca.pem"\ncertificate_file = "client.pem"\nkey_file = "client.key"'
    )
    # The configuration is checked before the first connection, so etcd need not run.
    message = broadcast.run_command("bans", "list").stderr.strip()
    exit_with_verdict(
        "invalid store configuration" not in message or ("client.pem" in message and "version 3" in message),
        f"message={message!r}",
    )
